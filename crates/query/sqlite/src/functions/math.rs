//! SQLite's math functions, for a build whose bundled SQLite lacks them.
//!
//! The compile option is set in `.cargo/config.toml`, which `cargo install --git` does not read.
//! Results must be identical to the built-in ones, because indexes and generated columns store them.

use std::{
    f64::consts::PI,
    ffi::{CStr, c_char, c_int},
    ptr, slice,
};

use rusqlite::ffi;

// The standard library's inverse hyperbolic functions do not call the C library, and round differently.
unsafe extern "C" {
    safe fn acosh(value: f64) -> f64;
    safe fn asinh(value: f64) -> f64;
    safe fn atanh(value: f64) -> f64;
}

/// SQLite converts a result of NaN to NULL.
enum Operation {
    Constant(f64),
    /// Returns an integer argument unchanged.
    Rounding(fn(f64) -> f64),
    /// Returns NULL unless the argument is positive.
    Logarithm(fn(f64) -> f64),
    Unary(fn(f64) -> f64),
    Binary(fn(f64, f64) -> f64),
}

use Operation::{Binary, Constant, Logarithm, Rounding, Unary};

static FUNCTIONS: [(&CStr, Operation); 30] = [
    (c"pi", Constant(PI)),
    (c"ceil", Rounding(f64::ceil)),
    (c"ceiling", Rounding(f64::ceil)),
    (c"floor", Rounding(f64::floor)),
    (c"trunc", Rounding(f64::trunc)),
    (c"ln", Logarithm(f64::ln)),
    (c"log", Logarithm(f64::log10)),
    (c"log10", Logarithm(f64::log10)),
    (c"log2", Logarithm(f64::log2)),
    (c"exp", Unary(f64::exp)),
    (c"sqrt", Unary(f64::sqrt)),
    (c"cos", Unary(f64::cos)),
    (c"sin", Unary(f64::sin)),
    (c"tan", Unary(f64::tan)),
    (c"acos", Unary(f64::acos)),
    (c"asin", Unary(f64::asin)),
    (c"atan", Unary(f64::atan)),
    (c"cosh", Unary(f64::cosh)),
    (c"sinh", Unary(f64::sinh)),
    (c"tanh", Unary(f64::tanh)),
    (c"acosh", Unary(|value| acosh(value))),
    (c"asinh", Unary(|value| asinh(value))),
    (c"atanh", Unary(|value| atanh(value))),
    (c"radians", Unary(|value| value * (PI / 180.0))),
    (c"degrees", Unary(|value| value * (180.0 / PI))),
    (c"atan2", Binary(f64::atan2)),
    (c"pow", Binary(f64::powf)),
    (c"power", Binary(f64::powf)),
    (c"mod", Binary(|dividend, divisor| dividend % divisor)),
    (c"log", Binary(compute_logarithm)),
];

fn compute_logarithm(base: f64, value: f64) -> f64 {
    if base > 0.0 && base != 1.0 && value > 0.0 { value.ln() / base.ln() } else { f64::NAN }
}

impl Operation {
    fn get_argument_count(&self) -> c_int {
        match self {
            Constant(_) => 0,
            Rounding(_) | Logarithm(_) | Unary(_) => 1,
            Binary(_) => 2,
        }
    }
}

/// Gives every later connection of this process the math functions, unless they are built in.
///
/// It can initialize SQLite, so a process that creates an engine must not call it first.
pub fn provide_math_functions() {
    // SAFETY: the option is a C string, and `register_functions` is an extension entry point.
    unsafe {
        if ffi::sqlite3_compileoption_used(c"ENABLE_MATH_FUNCTIONS".as_ptr()) == 0 {
            let code = ffi::sqlite3_auto_extension(Some(register_functions));
            assert_eq!(code, ffi::SQLITE_OK, "sqlite3_auto_extension failed");
        }
    }
}

unsafe extern "C" fn register_functions(
    database: *mut ffi::sqlite3,
    _error_message: *mut *mut c_char,
    _routines: *const ffi::sqlite3_api_routines,
) -> c_int {
    let mut codes = FUNCTIONS.iter().map(|(name, operation)| {
        // SAFETY: SQLite passes an open connection, and `operation` is static.
        unsafe {
            ffi::sqlite3_create_function_v2(
                database,
                name.as_ptr(),
                operation.get_argument_count(),
                ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS,
                ptr::from_ref(operation).cast_mut().cast(),
                Some(return_result),
                None,
                None,
                None,
            )
        }
    });
    codes.find(|&code| code != ffi::SQLITE_OK).unwrap_or(ffi::SQLITE_OK)
}

unsafe extern "C" fn return_result(
    call: *mut ffi::sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: the user data is an `Operation`, and SQLite passes its number of arguments.
    unsafe {
        let arguments = match argument_count {
            0 => &[],
            _ => slice::from_raw_parts(arguments, argument_count as usize),
        };
        let get_type = |index: usize| ffi::sqlite3_value_numeric_type(arguments[index]);
        let get_value = |index: usize| ffi::sqlite3_value_double(arguments[index]);
        let is_number = |index| matches!(get_type(index), ffi::SQLITE_INTEGER | ffi::SQLITE_FLOAT);
        if !(0..arguments.len()).all(is_number) {
            return;
        }
        let result = match &*ffi::sqlite3_user_data(call).cast::<Operation>() {
            Constant(value) => *value,
            Rounding(_) if get_type(0) == ffi::SQLITE_INTEGER => {
                return ffi::sqlite3_result_int64(call, ffi::sqlite3_value_int64(arguments[0]));
            }
            Logarithm(_) if get_value(0) <= 0.0 => return,
            Rounding(function) | Logarithm(function) | Unary(function) => function(get_value(0)),
            Binary(function) => function(get_value(0), get_value(1)),
        };
        ffi::sqlite3_result_double(call, result);
    }
}

#[cfg(test)]
mod tests {
    use rusqlite::{Connection, types::Value};

    use super::*;

    #[test]
    fn match_built_in_functions() {
        let [built_in, registered] = [(); 2].map(|_| Connection::open_in_memory().unwrap());
        // SAFETY: the connection is open, and the other arguments are unused.
        let code = unsafe { register_functions(registered.handle(), ptr::null_mut(), ptr::null()) };
        assert_eq!(code, ffi::SQLITE_OK);
        let literals = "NULL 0 -0.0 1 -1 2 0.3 -0.7 2.5 -7.5 1000 1e-300 1e300 1e999 -1e999 \
            9223372036854775807 '3' '4.5' '6x' '' x'31'";
        for (name, operation) in &FUNCTIONS {
            for first in literals.split(' ') {
                for second in literals.split(' ') {
                    let arguments = &[first, second][..operation.get_argument_count() as usize];
                    let sql = format!("SELECT {}({})", name.to_string_lossy(), arguments.join(","));
                    let [expected, actual] = [&built_in, &registered].map(|connection| {
                        connection.query_row(&sql, [], |row| row.get::<_, Value>(0)).unwrap()
                    });
                    assert_eq!(format!("{actual:?}"), format!("{expected:?}"), "{sql}");
                }
            }
        }
    }
}
