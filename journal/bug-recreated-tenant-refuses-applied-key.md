# A re-created tenant refused a key that had applied

**Found by** a model tester of the fix that [makes `tenant_not_found` final](bug-refused-retry-applies-later.md), which caused it.

**Symptom.** A keyed fork applies. Its retry gets 404 while the tenant is deleted, and after the name's reuse 412 instead of the stored 201. Nothing applies twice.

**Cause.** The successor inherits the stored refusal, and the lookup finds that before the predecessor's outcome.

**Open.** No fix has been tried. `tests/known_issues/recreated_tenant_refuses_applied_key.py` shows it.
