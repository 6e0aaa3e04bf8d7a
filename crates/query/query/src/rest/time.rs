//! Conversions between the API's RFC 3339 times and the cluster's. Both saturate.

use pagefork_types::Timestamp;

pub(super) fn convert_to_api_time(time: Timestamp) -> jiff::Timestamp {
    let microseconds = time.0.try_into().unwrap_or(i64::MAX);
    jiff::Timestamp::from_microsecond(microseconds).unwrap_or(jiff::Timestamp::MAX)
}

pub(super) fn convert_from_api_time(time: jiff::Timestamp) -> Timestamp {
    Timestamp(time.as_microsecond().try_into().unwrap_or(0))
}
