//! Splits SQL text in SQLite's dialect into tokens.

/// Words, quoted strings and single punctuation characters, without whitespace and comments.
#[derive(Clone)]
pub struct Tokens<'a>(pub &'a str);

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let is_word_byte =
            |byte: &u8| byte.is_ascii_alphanumeric() || b"_$".contains(byte) || *byte > 127;
        loop {
            let text = self.0.trim_ascii_start();
            let find_end = |start: usize, terminator: &str| {
                text[start..]
                    .find(terminator)
                    .map_or(text.len(), |end| start + end + terminator.len())
            };
            let (length, is_token) = match text.as_bytes() {
                [] => return None,
                [b'-', b'-', ..] => (find_end(2, "\n"), false),
                [b'/', b'*', ..] => (find_end(2, "*/"), false),
                [0xef, 0xbb, 0xbf, ..] => (3, false),
                [b'\'' | b'"' | b'`', ..] => (find_end(1, &text[..1]), true),
                [b'[', ..] => (find_end(1, "]"), true),
                bytes => (bytes.iter().take_while(|byte| is_word_byte(byte)).count().max(1), true),
            };
            let token;
            (token, self.0) = text.split_at(length);
            if is_token {
                return Some(token);
            }
        }
    }
}

impl<'a> Tokens<'a> {
    /// Consumes the next token if it is one of `keywords`.
    pub fn accept(&mut self, keywords: &[&str]) -> bool {
        let mut tokens = self.clone();
        let is_match = tokens.next().is_some_and(|token| is_any(token, keywords));
        if is_match {
            *self = tokens;
        }
        is_match
    }

    /// Consumes the next token if it is a name, and returns it without its quotes.
    pub fn accept_name(&mut self) -> Option<&'a str> {
        let token = self.clone().next()?;
        let name = match token.as_bytes() {
            [b'\'', .., b'\''] | [b'"', .., b'"'] | [b'`', .., b'`'] | [b'[', .., b']'] => {
                &token[1..token.len() - 1]
            }
            [b'a'..=b'z' | b'A'..=b'Z' | b'_' | 128.., ..] => token,
            _ => return None,
        };
        self.next();
        Some(name)
    }

    /// Returns an empty name for a pragma of another schema than `main`.
    pub fn accept_pragma_name(&mut self) -> &'a str {
        let name = self.accept_name().unwrap_or_default();
        match self.accept(&["."]) {
            true => self.accept_name().filter(|_| is_any(name, &["main"])).unwrap_or_default(),
            false => name,
        }
    }

    pub fn skip_semicolons(&mut self) {
        while self.accept(&[";"]) {}
    }
}

pub fn is_any(token: &str, keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| token.eq_ignore_ascii_case(keyword))
}
