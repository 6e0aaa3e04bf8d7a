//! Runs a SQLite call on its own stack, so that its callbacks can wait for a future.
//!
//! A suspended call may resume on another thread. That is sound under these invariants:
//! - Only SQLite, this crate's callbacks and row visitors run on the stack. The futures that they wait for are
//!   polled on the task's own stack. A visitor never suspends the call: it returns `Pending`.
//! - SQLite has no thread-local state, and holds no mutex during a callback that suspends. For the
//!   allocator this requires a build without memory statistics and `SQLITE_ENABLE_MEMORY_MANAGEMENT`.
//! - A callback holds no lock across a suspension, and reaches thread-local storage only through
//!   functions that are never inlined, so that the compiler cannot reuse another thread's address.
//! - No frame of SQLite is unwound: a cancelled call is resumed, and every wait then fails at once.

use std::{
    cell::Cell,
    ffi::c_void,
    pin::{Pin, pin},
    ptr,
    task::{Poll, Waker},
};

use corosensei::{
    Coroutine, CoroutineResult, Yielder,
    stack::{DefaultStack, Stack},
};
use pagefork_executor::{check_expiry, reach_sql_thread, request_background};
use pagefork_platform::prefetch_for_write;
use pagefork_types::{Result, ensure};
use parking_lot::Mutex;

use crate::{
    Interrupt, SqlError, SqlResult,
    memory::{MemoryAccount, StatementMemory, charge_wait},
};

/// Address space only: a typical statement touches less than 32 KiB of it.
const STACK_BYTES: usize = 16 << 20;
/// Past this depth SQLite's allocations fail. The remainder is for recursion that allocates nothing.
const MAX_ALLOCATING_DEPTH_BYTES: usize = STACK_BYTES / 4;
/// A stack takes two of the process's 65,530 memory mappings.
const MAX_STACKS_IN_USE: usize = 16_384;
/// The allocator checks the time slice after this cost. An allocation costs its size and an overhead.
const ALLOCATION_COST_PER_CHECK: usize = 64 << 10;
const ALLOCATION_OVERHEAD_COST: usize = 256;
/// A call is charged for the depth at which it allocates, rounded down to a multiple of this.
const STACK_CHARGE_STEP_BYTES: usize = 64 << 10;
const MAX_IDLE_STACKS: usize = 512;
/// What a statement that reads a cached page uses.
const PREFETCHED_STACK_BYTES: usize = 6 << 10;

#[derive(Default)]
pub(crate) struct StackPool(Mutex<StackPoolState>);

#[derive(Default)]
struct StackPoolState {
    idle_stacks: Vec<DefaultStack>,
    in_use_count: usize,
}

impl StackPool {
    pub async fn create_runner(&self) -> Result<Runner<'_>> {
        reach_sql_thread().await;
        let mut state = self.0.lock();
        ensure!(
            state.in_use_count < MAX_STACKS_IN_USE,
            Unavailable,
            "this node already runs {MAX_STACKS_IN_USE} statements"
        );
        state.in_use_count += 1;
        let mut runner = Runner {
            pool: self,
            stack: state.idle_stacks.pop(),
            interrupt: Interrupt::default(),
            memory: None,
        };
        drop(state);
        let stack = runner.stack.take().map_or_else(allocate_stack, Ok)?;
        let start = ptr::without_provenance::<u8>(stack.base().get() - PREFETCHED_STACK_BYTES);
        prefetch_for_write(start, PREFETCHED_STACK_BYTES);
        runner.stack = Some(stack);
        Ok(runner)
    }
}

fn allocate_stack() -> std::io::Result<DefaultStack> {
    let stack = DefaultStack::new(STACK_BYTES)?;
    // A transparent huge page would make every stack 2 MiB resident. A kernel without them refuses
    // the advice.
    #[cfg(target_os = "linux")]
    // SAFETY: the range is the stack's own mapping, and the advice does not change its content.
    let _ = unsafe {
        let start = (stack.base().get() - STACK_BYTES) as *mut _;
        rustix::mm::madvise(start, STACK_BYTES, rustix::mm::Advice::LinuxNoHugepage)
    };
    Ok(stack)
}

/// The stack of one statement.
pub(crate) struct Runner<'a> {
    pool: &'a StackPool,
    stack: Option<DefaultStack>,
    pub interrupt: Interrupt,
    /// Without it, the statement never waits for memory.
    pub memory: Option<StatementMemory>,
}

impl Drop for Runner<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.0.lock();
        state.in_use_count -= 1;
        if state.idle_stacks.len() < MAX_IDLE_STACKS {
            state.idle_stacks.extend(self.stack.take());
        }
    }
}

/// A future on the stack of a suspended call.
struct AwaitedFuture(*mut (dyn Future<Output = ()> + Send));

// SAFETY: the future is `Send`, and its owner is suspended while the pointer is in use.
unsafe impl Send for AwaitedFuture {}

impl Future for AwaitedFuture {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut std::task::Context<'_>) -> Poll<()> {
        // SAFETY: the future is pinned on the coroutine's stack until the next resumption.
        unsafe { Pin::new_unchecked(&mut *self.get_mut().0) }.poll(context)
    }
}

/// The connection for which a call runs.
pub(crate) struct CallOwner {
    /// Is charged for the call's stack.
    pub account: *const MemoryAccount,
    /// Opaque to this module. Callbacks get it from [`get_active_user_data`].
    pub user_data: *const c_void,
}

/// What callbacks know about the call that invoked them.
struct Frame {
    owner: CallOwner,
    interrupt: *const Interrupt,
    memory: *mut Option<StatementMemory>,
    stack_base: usize,
    yielder: Cell<*const Yielder<(), AwaitedFuture>>,
    is_cancelled: Cell<bool>,
    /// Since the allocator last checked the time slice.
    allocation_cost: Cell<usize>,
    charged_stack_bytes: Cell<usize>,
}

impl Frame {
    fn wait_for_memory(&self, added_bytes: usize) -> SqlResult<()> {
        // SAFETY: the runner is borrowed for as long as the frame exists, and only its call uses the frame. The
        // account is live by the contract of `run_call`.
        let (memory, account) = unsafe { (&mut *self.memory, &*self.owner.account) };
        if let Some(memory) = memory.as_mut().filter(|_| !account.may_exceed_limit.get())
            && let Some(kind) =
                memory.find_needed_request(account.get_allocated_bytes(), added_bytes)
        {
            block_on(async move {
                // SAFETY: as above. `Call::resume` uses the memory too, so this borrow follows the suspension.
                if let Some(memory) = unsafe { &mut *self.memory } {
                    // SAFETY: the runner owns the interrupt. After its request, the next check fails the statement.
                    let interrupt = unsafe { &*self.interrupt };
                    let _ = interrupt.run_until_requested(memory.wait_for_reservation(kind)).await;
                }
            })?;
        }
        Ok(())
    }

    fn charge_stack(&self) -> SqlResult<()> {
        let depth_bytes = self.stack_base.saturating_sub(ptr::from_ref(&self).addr());
        let size_bytes = depth_bytes - depth_bytes % STACK_CHARGE_STEP_BYTES;
        if size_bytes > self.charged_stack_bytes.get() {
            // SAFETY: by the contract of `run_call`.
            unsafe { &*self.owner.account }
                .charge_bytes(size_bytes - self.charged_stack_bytes.get())?;
            self.charged_stack_bytes.set(size_bytes);
        }
        Ok(())
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        if self.charged_stack_bytes.get() == 0 {
            return;
        }
        // SAFETY: the account outlives the call, which has ended and left nothing on the stack.
        unsafe {
            (*self.owner.account).refund_bytes(self.charged_stack_bytes.get());
            #[cfg(target_os = "linux")]
            let _ = rustix::mm::madvise(
                (self.stack_base - STACK_BYTES) as *mut _,
                STACK_BYTES,
                rustix::mm::Advice::LinuxDontNeed,
            );
        }
    }
}

// SAFETY: only the task that owns the call accesses its frame.
unsafe impl Send for Frame {}
// SAFETY: as for `Send`.
unsafe impl Sync for Frame {}

thread_local! {
    static ACTIVE_FRAME: Cell<*const Frame> = const { Cell::new(ptr::null()) };
}

#[inline(never)]
fn replace_active_frame(frame: *const Frame) -> *const Frame {
    ACTIVE_FRAME.replace(frame)
}

#[inline(never)]
fn get_active_frame<'a>() -> Option<&'a Frame> {
    // SAFETY: the pointer is set only while its call runs, and the callers run inside that call.
    unsafe { ACTIVE_FRAME.get().as_ref() }
}

/// Restores the previous frame, also if a visitor panics.
struct FrameGuard(*const Frame);

impl Drop for FrameGuard {
    fn drop(&mut self) {
        replace_active_frame(self.0);
    }
}

struct Call<'a, T> {
    frame: &'a Frame,
    coroutine: Coroutine<(), AwaitedFuture, T, &'a mut DefaultStack>,
}

// SAFETY: by the invariants of this module.
unsafe impl<T: Send> Send for Call<'_, T> {}

impl<T> Call<'_, T> {
    fn resume(&mut self) -> CoroutineResult<AwaitedFuture, T> {
        let _frame_guard = FrameGuard(replace_active_frame(self.frame));
        // SAFETY: the runner is borrowed for as long as the frame exists, and no callback runs during this access.
        let start_time =
            unsafe { &*self.frame.memory }.as_ref().and_then(StatementMemory::start_cpu_timer);
        let result = self.coroutine.resume(());
        // SAFETY: as above.
        if let (Some(start_time), Some(memory)) = (start_time, unsafe { &mut *self.frame.memory }) {
            memory.charge_cpu_time(start_time);
        }
        result
    }
}

impl<T> Drop for Call<'_, T> {
    fn drop(&mut self) {
        self.frame.is_cancelled.set(true);
        while !self.coroutine.done() {
            self.resume();
        }
    }
}

impl Runner<'_> {
    /// Runs `function`, whose callbacks may use [`block_on`]. Dropping the future cancels it.
    ///
    /// # Safety
    ///
    /// `function` must keep the invariants of this module, and the targets of `owner` must outlive the future.
    pub async unsafe fn run_call<T: Send>(
        &mut self,
        owner: impl Into<CallOwner>,
        function: impl FnOnce() -> T + Send,
    ) -> T {
        let stack = self.stack.as_mut().expect("a runner has a stack until it is dropped");
        let frame = &Frame {
            owner: owner.into(),
            interrupt: &self.interrupt,
            memory: &mut self.memory,
            stack_base: stack.base().get(),
            yielder: Cell::new(ptr::null()),
            is_cancelled: Cell::new(false),
            allocation_cost: Cell::new(0),
            charged_stack_bytes: Cell::new(0),
        };
        let mut call = Call {
            frame,
            // SAFETY: `Call` runs the coroutine to its end before anything that it borrows is dropped.
            coroutine: unsafe {
                Coroutine::with_stack_unchecked(stack, move |yielder, ()| {
                    frame.yielder.set(yielder);
                    function()
                })
            },
        };
        loop {
            let future = match call.resume() {
                CoroutineResult::Return(output) => return output,
                CoroutineResult::Yield(future) => future,
            };
            future.await;
        }
    }
}

/// Suspends the running call until `future` completes. Fails, without polling `future`, if no call
/// is running or it was cancelled.
pub(crate) fn block_on<T: Send>(future: impl Future<Output = T> + Send) -> SqlResult<T> {
    let mut output = None;
    if let Some(frame) = get_active_frame().filter(|frame| !frame.is_cancelled.get()) {
        let future = pin!(async { output = Some(future.await) });
        // SAFETY: the yielder lives as long as the coroutine. The future is not moved, and its
        // erased lifetime lasts until `suspend` returns, after which the pointer is not used.
        unsafe {
            let future: *mut (dyn Future<Output = ()> + Send + '_) = future.get_unchecked_mut();
            let future = std::mem::transmute::<
                *mut (dyn Future<Output = ()> + Send + '_),
                *mut (dyn Future<Output = ()> + Send),
            >(future);
            (*frame.yielder.get()).suspend(AwaitedFuture(future));
        }
    }
    output.ok_or_else(SqlError::create_cancellation)
}

pub(crate) fn get_active_interrupt<'a>() -> SqlResult<&'a Interrupt> {
    let frame = get_active_frame().ok_or_else(SqlError::create_cancellation)?;
    // SAFETY: the runner, which owns the interrupt, is borrowed for as long as the frame exists.
    Ok(unsafe { &*frame.interrupt })
}

pub(crate) fn has_memory_reservation() -> bool {
    // SAFETY: the runner is borrowed for as long as the frame exists, and only its call uses the frame.
    let memory = get_active_frame().and_then(|frame| unsafe { &*frame.memory }.as_ref());
    memory.is_some_and(StatementMemory::has_reservation)
}

/// Fails if the [`Interrupt`] of the running call was requested.
pub(crate) fn check_interrupt() -> SqlResult<()> {
    get_active_interrupt()?.check_request()
}

/// Like [`block_on`], but also fails when the [`Interrupt`] of the running call is requested.
pub(crate) fn block_until_interrupted<T: Send>(
    future: impl Future<Output = T> + Send,
) -> SqlResult<T> {
    let frame = get_active_frame().ok_or_else(SqlError::create_cancellation)?;
    let future = pin!(get_active_interrupt()?.run_until_requested(future));
    // SAFETY: the runner is borrowed for as long as the frame exists, and the call is suspended during this borrow.
    block_on(async move { charge_wait(unsafe { &mut *frame.memory }.as_mut(), future).await })?
}

/// Like [`block_until_interrupted`], but does not suspend the call for a `future` that is ready at its first poll.
pub(crate) fn poll_or_block<T: Send>(future: impl Future<Output = T> + Send) -> SqlResult<T> {
    // Never inlined: the future may use thread-local storage.
    #[inline(never)]
    fn poll_once<F: Future>(future: Pin<&mut F>) -> Poll<F::Output> {
        future.poll(&mut std::task::Context::from_waker(Waker::noop()))
    }

    check_cancellation()?;
    check_interrupt()?;
    let mut future = pin!(future);
    match poll_once(future.as_mut()) {
        Poll::Ready(output) => Ok(output),
        Poll::Pending => block_until_interrupted(future),
    }
}

/// Fails like [`block_on`].
fn check_cancellation() -> SqlResult<()> {
    match get_active_frame().is_none_or(|frame| frame.is_cancelled.get()) {
        true => Err(SqlError::create_cancellation()),
        false => Ok(()),
    }
}

fn yield_if(is_due: impl FnOnce() -> bool) -> SqlResult<()> {
    check_cancellation()?;
    if is_due() { block_on(tokio::task::yield_now()) } else { Ok(()) }
}

/// Yields if the time slice has expired. Fails like [`block_on`].
pub(crate) fn yield_if_due() -> SqlResult<()> {
    yield_if(check_expiry)
}

/// Precedes file I/O, which blocks its thread without overrunning. Fails like [`block_on`].
pub(crate) fn move_to_background() -> SqlResult<()> {
    yield_if(request_background)
}

/// Lets the work yield that never reaches the progress handler, such as compilation, JSON functions
/// and full-text queries. Also waits while memory is short.
///
/// Fails if the running call was cancelled, or its stack exceeds a memory limit.
pub(crate) fn yield_before_allocation(size_bytes: usize) -> SqlResult<()> {
    let Some(frame) = get_active_frame() else { return Ok(()) };
    frame.charge_stack()?;
    let cost = frame.allocation_cost.get() + size_bytes + ALLOCATION_OVERHEAD_COST;
    if cost < ALLOCATION_COST_PER_CHECK {
        frame.allocation_cost.set(cost);
        return Ok(());
    }
    frame.allocation_cost.set(0);
    frame.wait_for_memory(size_bytes)?;
    yield_if_due()
}

/// Like [`yield_before_allocation`], but fails every time once the call is cancelled, because SQLite
/// repeats a failed fetch.
pub(crate) fn yield_before_page_fetch() -> SqlResult<()> {
    if get_active_frame().is_some_and(|frame| frame.is_cancelled.get()) {
        return Err(SqlError::create_cancellation());
    }
    yield_before_allocation(0)
}

/// Returns the `user_data` of the running call, and whether its stack is too deep to allocate.
pub(crate) fn get_active_user_data() -> Option<(*const c_void, bool)> {
    let frame = get_active_frame()?;
    let depth_bytes = frame.stack_base.saturating_sub(ptr::from_ref(&frame).addr());
    Some((frame.owner.user_data, depth_bytes > MAX_ALLOCATING_DEPTH_BYTES))
}

#[cfg(test)]
mod tests {
    use futures_util::future::poll_immediate;
    use pagefork_types::TenantId;

    use super::*;
    use crate::memory::MemoryBudget;

    /// The paused clock keeps the queue's timeout from ending the wait.
    #[tokio::test(start_paused = true)]
    async fn end_a_wait_for_memory_at_an_interrupt() {
        const MIB: usize = 1 << 20;
        let (budget, tenant_id) = (MemoryBudget::new(96 * MIB, 96 * MIB), TenantId(1));
        let (account, mut permit) =
            (budget.create_account(tenant_id), budget.create_permit(tenant_id));
        permit.grow_to(48 * MIB).unwrap();
        let pool = StackPool::default();
        let mut runner = pool.create_runner().await.unwrap();
        runner.memory = Some(budget.create_statement_memory(tenant_id, false));
        let interrupt = runner.interrupt.create_handle();
        let owner = CallOwner { account: &account, user_data: ptr::null() };
        let allocate = || yield_before_allocation(MIB).and_then(|()| check_interrupt());
        // SAFETY: the function runs only what the allocator runs, and the account outlives the call.
        let mut call = pin!(unsafe { runner.run_call(owner, allocate) });
        assert!(poll_immediate(&mut call).await.is_none(), "the call did not wait for memory");
        interrupt.request_stop();
        let result = poll_immediate(&mut call).await.expect("the call still waits for memory");
        assert!(
            matches!(result, Err(SqlError::Sql { code: "SQLITE_INTERRUPT", .. })),
            "{result:?}"
        );
    }
}
