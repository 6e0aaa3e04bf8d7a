//! An authenticated client's connection.

use std::future;

use pagefork_platform::Stream;
use pagefork_types::{Result, error};
use tokio::io::{AsyncBufReadExt, BufReader};

/// Its buffer has one byte, which suffices to notice the end of the connection.
pub type ClientStream = BufReader<Box<dyn Stream>>;

/// Cancels `operation` if the client closes its connection before it has sent a request.
pub async fn run_until_disconnect<T>(
    client: &mut ClientStream,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let wait_for_disconnect = async {
        if let Ok([_, ..]) = client.fill_buf().await {
            future::pending().await
        }
    };
    tokio::select! {
        result = operation => result,
        () = wait_for_disconnect => Err(error!(Unavailable, "the client disconnected during the login")),
    }
}
