# The SDK encoded an infinite float as null

**Found by** a model that read the SDK's values.

**Cause.** `serde_json` writes `null` for a float that is not finite.

**Fix.** Infinity is `1e999`, as in the server's responses. NaN is the value `NULL`, as when SQLite binds it.

**Test.** `encode_infinity_and_nan` in the SDK.
