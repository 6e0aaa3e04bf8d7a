# Backups built on a missing pack

**Found by** a model tester of suspected bugs.

**Symptom.** After one pack was removed or truncated, `create` and `delete --keep` succeeded for up to 7 days, and no backup could be restored.

**Cause.** `create` examined a tenant's previous copy only when its verification was due. `delete` never compared the packs in use with its listing.

**Fix.** `create` lists the objects, reads each previous copy's manifest and indexes, and copies a tenant in full if a block lies beyond its pack's listed size.
`delete` makes the same comparison before it removes a root. It fails for a tenant's newest remaining copy, and warns for an older one, so that repaired damage
does not stop the expiry. Changed bytes in a pack of the right length are still found only by the periodic verification.

**Test.** `failures::build_on_no_missing_or_truncated_object` in the backup tests. `costs::read_no_shared_pack_until_its_verification_is_due` emptied packs to
make their reads fail, and now fills them with zeros.

**Cost.** `create` lists the location once, and downloads one manifest for each tenant and one index for each segment. That was not timed.
