/* PG_TRY of utils/elog.h. Rust cannot call sigsetjmp, which returns twice. */
#include <setjmp.h>
#include <stdbool.h>

extern sigjmp_buf *PG_exception_stack;
extern void *error_context_stack;

/* Returns false if `function` has raised an error, which the caller must then raise again. */
bool pagefork_try_call(void (*function)(void *), void *argument) {
    sigjmp_buf handler;
    sigjmp_buf *outer_handler = PG_exception_stack;
    void *outer_context = error_context_stack;
    if (sigsetjmp(handler, 0) != 0) {
        PG_exception_stack = outer_handler;
        error_context_stack = outer_context;
        return false;
    }
    PG_exception_stack = &handler;
    function(argument);
    PG_exception_stack = outer_handler;
    return true;
}
