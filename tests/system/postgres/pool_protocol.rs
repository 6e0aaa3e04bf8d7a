//! Compares a pooled session with a direct one, on random sequences of protocol messages.

use pagefork_test_support::TEST_TIMEOUT;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time,
};

use crate::{fixture::*, pool::format_pooled_url};

const ROUND_COUNT: usize = 1500;
const END_MARKER: &str = "end_of_round";
const QUERIES: [&str; 16] = [
    "",
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
    "ROLLBACK",
    "DEALLOCATE ALL",
    "DISCARD ALL",
    "SELECT generate_series(1, 3)",
    "SELECT 1 / (random() * 0)::integer",
    "SELECT FROM missing",
    "SET work_mem = '7MB'",
    "SET LOCAL work_mem = '8MB'",
    "SET datestyle = german",
    "RESET ALL",
    "SELECT current_setting('work_mem'), date '2020-01-02'",
    "COPY (SELECT 1) TO STDOUT",
];

fn encode_message(message_type: u8, body: impl AsRef<[u8]>) -> Vec<u8> {
    let body = body.as_ref();
    [&[message_type][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

struct RawSession(BufReader<TcpStream>);

impl RawSession {
    async fn connect(fixture: &Fixture, user_name: &str) -> Self {
        let stream = TcpStream::connect(fixture.get_address(0)).await.unwrap();
        let mut session = Self(BufReader::new(stream));
        let startup = encode_message(0, format!("\0\x03\0\0user\0{user_name}\0\0"));
        let password = encode_message(b'p', format!("{}\0", fixture.token));
        session.run_round(&[&startup[1..], &password].concat()).await;
        session
    }

    /// The server's error for the marker ends the responses, whatever their number.
    async fn run_round(&mut self, requests: &[u8]) -> Vec<String> {
        let marker = encode_message(b'D', format!("P{END_MARKER}\0"));
        let sync = encode_message(b'S', "");
        self.0.write_all(&[requests, &sync, &marker, &sync].concat()).await.unwrap();
        let mut responses = Vec::<String>::new();
        while !responses.iter().rev().nth(1).is_some_and(|text| text.contains(END_MARKER)) {
            let message_type = match time::timeout(TEST_TIMEOUT, self.0.read_u8()).await {
                Ok(Ok(message_type)) => message_type,
                result => panic!("{result:?} after {responses:?} for {}", requests.escape_ascii()),
            };
            let mut body = vec![0; self.0.read_u32().await.unwrap() as usize - 4];
            self.0.read_exact(&mut body).await.unwrap();
            let text = format!("{} {}", char::from(message_type), String::from_utf8_lossy(&body));
            // An abort reports the settings that it has restored after its error.
            match responses.last_mut().filter(|_| message_type == b'S') {
                Some(previous_text) => previous_text.push_str(&text),
                None => responses.push(text),
            }
        }
        responses
    }
}

/// A name is prepared at most once, as drivers do.
fn generate_requests(random: &mut StdRng, name_count: &mut u32) -> Vec<u8> {
    let (sql, action) = (QUERIES.choose(random).unwrap(), random.random_range(0..20));
    *name_count += u32::from(action < 4);
    let index = name_count.saturating_sub(if action < 4 { 0 } else { random.random_range(0..6) });
    let name = if random.random_bool(0.3) { String::new() } else { format!("s{index}") };
    let parse = |name: &str, sql: &str| encode_message(b'P', format!("{name}\0{sql}\0\0\0"));
    let bind = |name: &str| encode_message(b'B', format!("\0{name}\0\0\0\0\0\0\0"));
    let execute = |row_count: u8| encode_message(b'E', [0, 0, 0, 0, row_count]);
    let (sync, copy_sql) = (encode_message(b'S', ""), "COPY numbers FROM STDIN");
    let copy_data = [
        encode_message(b'd', ["1\n", "invalid\n"].choose(random).unwrap()),
        if random.random_bool(0.7) { encode_message(b'c', "") } else { encode_message(b'f', "\0") },
    ]
    .concat();
    match action {
        0..4 => parse(&name, sql),
        4..10 => [bind(&name), execute(random.random_range(0..2))].concat(),
        10 => encode_message(b'D', format!("S{name}\0")),
        11 => encode_message(b'C', format!("S{name}\0")),
        12..15 => encode_message(b'Q', format!("{sql}\0")),
        15 => [encode_message(b'Q', format!("{copy_sql}\0")), copy_data].concat(),
        16 => {
            let name = format!("copy{}", random.random::<u64>());
            [parse(&name, copy_sql), bind(&name), execute(0), sync.clone(), copy_data, sync]
                .concat()
        }
        17 => encode_message(b'H', ""),
        _ => sync,
    }
}

pub async fn match_a_direct_session(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE numbers (value integer)").await;
    let mut direct = RawSession::connect(&fixture, &format!("{TENANT}~main")).await;
    let mut pooled = RawSession::connect(&fixture, &format!("_pooled~{TENANT}~main")).await;
    let (mut random, mut name_count) = (StdRng::seed_from_u64(major_version.into()), 0);
    for round_index in 0..ROUND_COUNT {
        let (mut requests, mut has_execution) = (Vec::new(), false);
        for _ in 0..random.random_range(1..6) {
            let messages = generate_requests(&mut random, &mut name_count);
            // PostgreSQL 18 loses its transaction state if a `Query` follows an `Execute` without a `Sync`.
            if messages[0] == b'Q' && std::mem::take(&mut has_execution) {
                requests.extend(encode_message(b'S', ""));
            }
            has_execution |= messages[0] == b'B';
            requests.extend(messages);
        }
        let expected_responses = direct.run_round(&requests).await;
        let requests_text = String::from_utf8_lossy(&requests);
        assert_eq!(
            pooled.run_round(&requests).await,
            expected_responses,
            "round_index={round_index} requests={requests_text:?}"
        );
        // A new client takes the backend that was used last.
        let other =
            connect_url(&format_pooled_url(&fixture, 0, "main"), &fixture.token).await.unwrap();
        assert_eq!(run_query(&other, "SHOW work_mem; SET work_mem = '9MB'").await, "4MB");
    }
    Ok(())
}
