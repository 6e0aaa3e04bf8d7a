//! Serves the requests that other query nodes forward to this one.

use std::{panic::resume_unwind, sync::Arc};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_rpc::Router;
use pagefork_store_client::BranchAddress;
use pagefork_types::{Result, error};
use tokio_util::task::AbortOnDropHandle;

use super::{
    CancelReply, MAX_CHUNK_BYTES, Part, Parts, PollReply, StartRequest, convert_lost_reply_error,
};
use crate::{
    Service,
    http_message::{HttpRequest, Reply},
    http_stream::serve_request,
    limits::REQUEST_OVERHEAD_BYTES,
    refused_request::serve_refused_request,
};

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, request: StartRequest| async move {
        let reply_id = request.reply_id;
        // A task of its own, because nothing polls `parts` between two requests for them.
        let task = tokio::spawn(serve_forwarded_request(service.clone(), request));
        // A stopping node waits until the last part has been fetched.
        let work_token = service.work_tracker.track_work();
        let parts = stream::once(AbortOnDropHandle::new(task))
            .flat_map(|parts| parts.unwrap_or_else(|error| resume_unwind(error.into_panic())))
            .inspect(move |_| {
                let _work_token = &work_token;
            });
        // The sender takes the stream for lost after `Unavailable`, so only its RPC client may report that code.
        let part = service.forwarded_replies.produce_part(reply_id, parts.boxed()).await;
        part.map_err(convert_lost_reply_error)
    });
    router.add_route(service.clone(), |service, PollReply { reply_id }| async move {
        tokio::task::yield_now().await;
        let parts = (service.forwarded_replies.take_parts(reply_id))
            .ok_or_else(|| error!(OutcomeUnknown, "the reply has expired"))?;
        service.forwarded_replies.produce_part(reply_id, parts).await
    });
    router.add_route(service.clone(), |service, CancelReply { reply_id }| async move {
        tokio::task::yield_now().await;
        service.forwarded_replies.cancel_reply(reply_id);
        Ok(())
    });
}

async fn serve_forwarded_request(service: Arc<Service>, request: StartRequest) -> Parts {
    let StartRequest {
        tenant_id,
        principal,
        branch_name,
        position,
        token,
        endpoint,
        client_kind,
        session_url,
        body,
        ..
    } = request;
    let branch = BranchAddress { tenant_id, principal, name: branch_name };
    let reply = async {
        let size_bytes = REQUEST_OVERHEAD_BYTES + body.len();
        let mut permit = service.memory_limiter.create_empty_permit(tenant_id);
        let reservation = permit.grow_to(size_bytes);
        let target = service.create_target(branch, position, &token);
        let request = HttpRequest {
            target,
            endpoint,
            client_kind,
            session_url,
            body,
            is_forwarded: true,
            _permit: permit,
        };
        match reservation {
            Ok(()) => serve_request(&service, request).await,
            Err(refusal) => Box::pin(serve_refused_request(&service, request, true, refusal)).await,
        }
    };
    split_reply(reply.await.unwrap_or_else(Reply::from))
}

fn split_reply(Reply { status, lsn, is_cursor, mut body, remainder }: Reply) -> Parts {
    // The forwarding node does not charge the head.
    let head_body = body.split_to(body.len().min(REQUEST_OVERHEAD_BYTES));
    let is_complete = body.is_empty() && remainder.is_none();
    let head = Part::Head { status, lsn, is_cursor, body: head_body, is_complete };
    let chunks = stream::iter([Ok(body)]).chain(stream::iter(remainder).flatten());
    let parts = chunks.map_ok(|bytes| stream::iter(split_chunk(bytes))).try_flatten();
    stream::iter([Ok(head)]).chain(parts).boxed()
}

fn split_chunk(bytes: Bytes) -> impl Iterator<Item = Result<Part>> {
    let offsets = (0..bytes.len()).step_by(MAX_CHUNK_BYTES);
    offsets.map(move |offset| {
        Ok(Part::Chunk(bytes.slice(offset..bytes.len().min(offset + MAX_CHUNK_BYTES))))
    })
}
