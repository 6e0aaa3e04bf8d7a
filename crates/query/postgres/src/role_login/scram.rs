//! The server's side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without I/O.

use aws_lc_rs::{constant_time, digest, hmac, pbkdf2};
use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use pagefork_types::{Result, ensure, error};

const MECHANISM: &str = "SCRAM-SHA-256";
const BINDING_MECHANISM: &str = "SCRAM-SHA-256-PLUS";
/// PostgreSQL's defaults.
const DEFAULT_ITERATION_COUNT: u32 = 4096;
const DEFAULT_SALT_BYTES: usize = 16;

type Key = [u8; digest::SHA256_OUTPUT_LEN];

/// The parsed value of `pg_authid.rolpassword`.
pub struct Verifier {
    iteration_count: u32,
    salt: Vec<u8>,
    stored_key: Key,
    server_key: Key,
}

impl Verifier {
    /// Parses `SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY`.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let fields = Vec::from_iter(str::from_utf8(bytes).ok()?.split(['$', ':']));
        let [MECHANISM, iteration_count, salt, stored_key, server_key] = fields[..] else {
            return None;
        };
        Some(Self {
            iteration_count: iteration_count.parse().ok()?,
            salt: BASE64.decode(salt).ok()?,
            stored_key: decode_key(stored_key)?,
            server_key: decode_key(server_key)?,
        })
    }

    /// Returns a verifier that no password matches. Its salt depends only on the arguments, so a
    /// client cannot distinguish it from that of an existing role by logging in twice.
    pub fn create_mock(secret: &[u8], identity: &[u8]) -> Self {
        Self {
            iteration_count: DEFAULT_ITERATION_COUNT,
            salt: compute_hmac(secret, identity).as_ref()[..DEFAULT_SALT_BYTES].to_vec(),
            stored_key: rand::random(),
            server_key: rand::random(),
        }
    }
}

fn decode_key(text: &str) -> Option<Key> {
    BASE64.decode(text).ok()?.try_into().ok()
}

fn compute_hmac(key: &[u8], message: &[u8]) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message)
}

/// Returns the body of `AuthenticationSASL`.
pub fn format_mechanisms(has_channel_binding: bool) -> String {
    match has_channel_binding {
        true => format!("{BINDING_MECHANISM}\0{MECHANISM}\0\0"),
        false => format!("{MECHANISM}\0\0"),
    }
}

/// An exchange that awaits the client's final message.
pub struct Exchange {
    pub server_first_message: String,
    client_first_message: String,
    /// The channel binding and nonce attributes of the client's final message.
    expected_attributes: String,
    verifier: Verifier,
}

impl Exchange {
    /// `certificate_hash` is the connection's `tls-server-end-point` channel binding, if it has one.
    pub fn begin(
        verifier: Verifier,
        certificate_hash: Option<&[u8]>,
        mechanism: &str,
        message: &str,
        server_nonce: &[u8],
    ) -> Result<Self> {
        // PostgreSQL ignores the user name here, and accepts no authorization identity.
        let fields = Vec::from_iter(message.split(','));
        let (binding_flag, nonce) = match fields[..] {
            [flag, "", user, nonce, ..] if user.starts_with("n=") && nonce.starts_with("r=") => {
                (flag, format!("{nonce}{}", BASE64.encode(server_nonce)))
            }
            _ => return Err(error!(InvalidArgument, "the first SCRAM message is malformed")),
        };
        let binding_data = match (mechanism, binding_flag, certificate_hash) {
            (BINDING_MECHANISM, "p=tls-server-end-point", Some(hash)) => hash,
            // `y` states that the server has offered no channel binding.
            (MECHANISM, "n", _) | (MECHANISM, "y", None) => &[],
            _ => {
                return Err(error!(
                    InvalidArgument,
                    "SASL mechanism {mechanism:.40} with channel binding flag {binding_flag:.40} \
                     does not match the server's offer"
                ));
            }
        };
        let (header, client_first_message) = message.split_at(binding_flag.len() + ",,".len());
        let binding = BASE64.encode([header.as_bytes(), binding_data].concat());
        let salt = BASE64.encode(&verifier.salt);
        Ok(Self {
            server_first_message: format!("{nonce},s={salt},i={}", verifier.iteration_count),
            client_first_message: client_first_message.to_owned(),
            expected_attributes: format!("c={binding},{nonce}"),
            verifier,
        })
    }

    /// Replaces the keys of a mock verifier. `password` must be ASCII, which SASLprep does not change.
    pub fn set_password(&mut self, password: &str) {
        let (verifier, mut salted_password) = (&mut self.verifier, Key::default());
        let iteration_count = DEFAULT_ITERATION_COUNT.try_into().expect("it is not zero");
        pbkdf2::derive(
            pbkdf2::PBKDF2_HMAC_SHA256,
            iteration_count,
            &verifier.salt,
            password.as_bytes(),
            &mut salted_password,
        );
        let client_key = compute_hmac(&salted_password, b"Client Key");
        verifier
            .stored_key
            .copy_from_slice(digest::digest(&digest::SHA256, client_key.as_ref()).as_ref());
        verifier.server_key.copy_from_slice(compute_hmac(&salted_password, b"Server Key").as_ref());
    }

    /// Returns the server's final message, or `None` if the password is wrong.
    pub fn verify_proof(&self, message: &str) -> Result<Option<String>> {
        let (attributes, proof) = (message.rsplit_once(",p="))
            .and_then(|(attributes, proof)| Some((attributes, decode_key(proof)?)))
            .ok_or_else(|| error!(InvalidArgument, "the final SCRAM message is malformed"))?;
        ensure!(
            attributes.split(',').take(2).eq(self.expected_attributes.split(',')),
            PermissionDenied,
            "the SCRAM channel binding or nonce does not match this connection"
        );
        let transcript =
            format!("{},{},{attributes}", self.client_first_message, self.server_first_message);
        let Verifier { stored_key, server_key, .. } = &self.verifier;
        let signature = compute_hmac(stored_key, transcript.as_bytes());
        let client_key: Key = std::array::from_fn(|index| proof[index] ^ signature.as_ref()[index]);
        let key_hash = digest::digest(&digest::SHA256, &client_key);
        let result = constant_time::verify_slices_are_equal(key_hash.as_ref(), stored_key);
        Ok(result.is_ok().then(|| {
            format!("v={}", BASE64.encode(compute_hmac(server_key, transcript.as_bytes())))
        }))
    }
}

#[cfg(test)]
mod tests {
    use postgres_protocol::{
        authentication::sasl::{ChannelBinding, ScramSha256},
        password::scram_sha_256,
    };

    use super::*;

    /// Returns whether the server accepts `password` from rust-postgres.
    fn run_exchange(
        password: &str,
        mechanism: &str,
        binding: ChannelBinding,
        certificate_hash: Option<&[u8]>,
    ) -> Result<bool> {
        let verifier = Verifier::parse(scram_sha_256(b"secret").as_bytes()).unwrap();
        let mut client = ScramSha256::new(password.as_bytes(), binding);
        let message = str::from_utf8(client.message()).unwrap();
        let exchange = Exchange::begin(verifier, certificate_hash, mechanism, message, b"nonce")?;
        client.update(exchange.server_first_message.as_bytes()).unwrap();
        let response = exchange.verify_proof(str::from_utf8(client.message()).unwrap())?;
        Ok(response.map(|message| client.finish(message.as_bytes()).unwrap()).is_some())
    }

    #[test]
    fn accept_only_the_correct_password() {
        for password in ["secret", "Secret", ""] {
            let result = run_exchange(password, MECHANISM, ChannelBinding::unrequested(), None);
            assert_eq!(result, Ok(password == "secret"));
        }
    }

    #[test]
    fn refuse_another_certificate_and_a_downgrade() {
        let create_binding = || ChannelBinding::tls_server_end_point(b"a".to_vec());
        assert!(run_exchange("secret", BINDING_MECHANISM, create_binding(), Some(b"a")).unwrap());
        run_exchange("secret", BINDING_MECHANISM, create_binding(), Some(b"b")).unwrap_err();
        run_exchange("secret", BINDING_MECHANISM, create_binding(), None).unwrap_err();
        run_exchange("secret", MECHANISM, ChannelBinding::unrequested(), Some(b"a")).unwrap_err();
    }

    #[test]
    fn refuse_malformed_messages() {
        let begin_exchange =
            |text| Exchange::begin(Verifier::create_mock(b"", b""), None, MECHANISM, text, b"");
        for message in
            ["", "n,,", "n,a=x,n=,r=a", "n,,m=x,n=,r=a", "ü,,n=,r=a", "c=biws,r=a,p=AA=="]
        {
            assert!(begin_exchange(message).is_err(), "message={message:?}");
            begin_exchange("n,,n=,r=a").unwrap().verify_proof(message).unwrap_err();
        }
    }
}
