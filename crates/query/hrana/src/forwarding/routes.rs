//! Serves the requests that other query nodes forward to this one.

use std::{panic::resume_unwind, sync::Arc};

use futures_util::{StreamExt, stream};
use pagefork_rpc::Router;
use pagefork_store_client::BranchAddress;
use pagefork_types::error;
use tokio_util::task::AbortOnDropHandle;

use super::{CancelReply, Part, Parts, PollReply, StartRequest, convert_lost_reply_error};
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
        let task = service.work_tracker.spawn(serve_forwarded_request(service.clone(), request));
        let parts = stream::once(AbortOnDropHandle::new(task))
            .flat_map(|parts| parts.unwrap_or_else(|error| resume_unwind(error.into_panic())));
        // The sender runs the request itself after `Unavailable`, so only its RPC client may report that code.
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
        let request =
            HttpRequest { target, endpoint, client_kind, session_url, body, _permit: permit };
        match reservation {
            Ok(()) => serve_request(&service, request).await,
            Err(refusal) => Box::pin(serve_refused_request(&service, request, true, refusal)).await,
        }
    };
    let Reply { status, lsn, body, remainder } = reply.await.unwrap_or_else(Reply::from);
    let head = Part::Head { status, lsn, body, is_complete: remainder.is_none() };
    let chunks = stream::iter(remainder).flatten().map(|chunk| chunk.map(Part::Chunk));
    stream::iter([Ok(head)]).chain(chunks).boxed()
}
