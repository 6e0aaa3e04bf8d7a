# A proxy's error page was taken for a wrong URL

Found by a model tester of users' workflows.

## Symptom

`branch run` did not retry an HTML 503. After a 502 for a committed write, the hint was to check the URL.

## Cause

An error without a JSON body became `InvalidResponse`, which has no status.

## Fix

Such a 429 or 5xx is `ApiError::Proxy`, which has its status and may have been applied.

## Rejected options

`ApiError::Response` would state that nothing was applied.

## Tests

`interpret_the_error_page_of_a_proxy` in the `operations` tests.
