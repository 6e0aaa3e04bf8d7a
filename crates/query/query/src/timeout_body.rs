//! A request body that fails when its client stalls.
//!
//! `tower_http::timeout::TimeoutBody` hides the size hint, by which handlers refuse an oversized body
//! without reading it, and registers a timer even for a body that has already arrived.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use axum::BoxError;
use hyper::body::{Body, Frame, SizeHint};
use tokio::time::{Sleep, sleep};

pub(crate) struct TimeoutBody<B> {
    body: B,
    timeout: Duration,
    /// Present while the body waits for a frame.
    timer: Option<Pin<Box<Sleep>>>,
}

impl<B> TimeoutBody<B> {
    pub fn new(timeout: Duration, body: B) -> Self {
        Self { body, timeout, timer: None }
    }
}

impl<B: Body<Error: Into<BoxError>> + Unpin> Body for TimeoutBody<B> {
    type Data = B::Data;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, BoxError>>> {
        let Self { body, timeout, timer } = self.get_mut();
        if let Poll::Ready(frame) = Pin::new(body).poll_frame(context) {
            *timer = None;
            return Poll::Ready(frame.map(|frame| frame.map_err(Into::into)));
        }
        let timer = timer.get_or_insert_with(|| Box::pin(sleep(*timeout)));
        let create_error =
            |()| Some(Err(format!("the client sent nothing for {timeout:?}").into()));
        timer.as_mut().poll(context).map(create_error)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{StreamExt, stream};
    use http_body_util::BodyExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn fail_only_when_one_wait_exceeds_timeout() {
        let chunks = stream::iter([9, 9, 11]).then(|delay_seconds| async move {
            sleep(Duration::from_secs(delay_seconds)).await;
            Ok::<_, BoxError>("chunk")
        });
        let mut body =
            TimeoutBody::new(Duration::from_secs(10), axum::body::Body::from_stream(chunks));
        for expected_success in [true, true, false] {
            assert_eq!(body.frame().await.unwrap().is_ok(), expected_success);
        }
    }
}
