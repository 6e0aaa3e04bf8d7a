//! Gives the copy that will replace a branch's timeline the passwords of that branch.
//!
//! Invariant: a password is copied only if it opens the branch, and it still ends with the token that set it.
//! The copy has other ancestors, so each password counts as set on the branch itself.

use std::{collections::BTreeMap, sync::Arc};

use futures_util::{FutureExt, future::BoxFuture};
use pagefork_protocol::passwords::PasswordOrigin;
use pagefork_store_client::BranchAddress;
use pagefork_types::Result;

use super::find_password;
use crate::{
    Service,
    password_origin::{create_password_origin, encode_password_origin},
    server::Server,
};

const REMOVE_PASSWORDS_AND_LIST_ROLES: &str = "DO $$
    DECLARE role_name name;
    BEGIN
        FOR role_name IN SELECT rolname FROM pg_authid WHERE rolpassword IS NOT NULL LOOP
            EXECUTE format('ALTER ROLE %I PASSWORD NULL', role_name);
        END LOOP;
    END $$;
    SELECT rolname FROM pg_authid WHERE oid >= 16384";

/// `server` runs `target`. The result is boxed, because a lookup can route a session, which calls this.
pub fn copy_passwords<'a>(
    service: &'a Arc<Service>,
    source_name: &'a str,
    target: &'a BranchAddress,
    server: &'a Server,
) -> BoxFuture<'a, Result<()>> {
    let copy = async move {
        let source = BranchAddress { name: source_name.into(), ..target.clone() };
        let source_info = service.client.find_owner(&source).await?;
        let target_epoch = service.client.find_owner(target).await?.protection_epoch;
        let mut scripts_by_origin = BTreeMap::<String, String>::new();
        for role_name in server.run_admin_sql(REMOVE_PASSWORDS_AND_LIST_ROLES).await? {
            let Ok(role_name) = str::from_utf8(&role_name) else { continue };
            let Some(password) = find_password(service, &source, role_name).await? else {
                continue;
            };
            let mut origin = PasswordOrigin {
                // That of the timeline which the upgrade creates.
                epoch: target_epoch.map(|epoch| epoch.create_successor(false)),
                ..create_password_origin(None, &source_info)
            };
            if let Some(former) = password.origin {
                (origin.token, origin.tenant_created_at) = (former.token, former.tenant_created_at);
                origin.is_branch_protected |= former.is_branch_protected;
            }
            // The tenant has chosen both texts.
            let [name, verifier] = [role_name.as_bytes(), &password.verifier].map(|text| {
                format!("convert_from(decode('{}', 'hex'), 'SQL_ASCII')", hex::encode(text))
            });
            *scripts_by_origin.entry(encode_password_origin(&origin)).or_default() += &format!(
                "DO $$ BEGIN EXECUTE format('ALTER ROLE %I PASSWORD %L', {name}, {verifier}); END $$;"
            );
        }
        for (origin, script) in scripts_by_origin {
            server.open_password_session(origin).await?.run_sql(script.as_bytes()).await??;
        }
        Ok(())
    };
    copy.boxed()
}
