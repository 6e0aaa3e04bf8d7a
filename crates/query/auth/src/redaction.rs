//! Removes tokens from text that quotes a request, in case a caller passed one as a name or an ID.

use std::borrow::Cow;

/// The Base64 form of `{"`, with which a token's header starts.
const TOKEN_PREFIX: &str = "eyJ";

pub fn redact_tokens(text: &str) -> Cow<'_, str> {
    if !text.contains(TOKEN_PREFIX) {
        return text.into();
    }
    let (mut redacted_text, mut remainder) = (String::new(), text);
    while let Some(start) = remainder.find(TOKEN_PREFIX) {
        let (prefix, suffix) = remainder.split_at(start);
        remainder =
            suffix.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || "-_.".contains(it));
        let word = &suffix[..suffix.len() - remainder.len()];
        let is_token = word.contains(".eyJ");
        redacted_text.extend([prefix, if is_token { "[token]" } else { word }]);
    }
    (redacted_text + remainder).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redact_tokens_and_keep_similar_names() {
        let text = "keyJoin \"eyJa.eyJb.c-_\" /tokens/eyJa.eyJb.d";
        assert_eq!(redact_tokens(text), "keyJoin \"[token]\" /tokens/[token]");
    }
}
