//! The part of a query node's volume that its spill files leave free.

use std::io;

const MAX_RESERVED_BYTES: u64 = 1 << 30;
const RESERVED_VOLUME_DIVISOR: u64 = 16;

/// Fails if spill files that hold `tenant_bytes` must not grow.
pub fn check_free_space(
    available_bytes: u64,
    volume_bytes: u64,
    tenant_bytes: u64,
) -> io::Result<()> {
    let reserved_bytes = MAX_RESERVED_BYTES.min(volume_bytes / RESERVED_VOLUME_DIVISOR);
    if available_bytes >= reserved_bytes + tenant_bytes {
        return Ok(());
    }
    let message = format!(
        "the query node's disk has {available_bytes} bytes free; it keeps {reserved_bytes} in reserve, \
         and for other tenants as many as the {tenant_bytes} that this tenant's temporary files hold"
    );
    Err(io::Error::new(io::ErrorKind::StorageFull, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_part_of_the_volume_and_as_much_as_the_tenant_holds() {
        for (min_available_bytes, volume_bytes, tenant_bytes) in
            [(1 << 20, 16 << 20, 0), (1 << 30, 1 << 40, 0), (5 << 30, 1 << 40, 4 << 30)]
        {
            check_free_space(min_available_bytes, volume_bytes, tenant_bytes).unwrap();
            let result = check_free_space(min_available_bytes - 1, volume_bytes, tenant_bytes);
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
        }
    }
}
