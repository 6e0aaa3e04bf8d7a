//! Seeded implementations of the `pagefork_platform` traits, with fault injection.
//!
//! [`SimulatedDisk`] works alone, without a runtime. [`run_simulation`] runs many [`Host`]s on the
//! calling thread in virtual time, each with a disk, a wall clock and a network interface.
//!
//! ```
//! use pagefork_simulated_platform::run_simulation;
//! use tokio::io::{AsyncReadExt, AsyncWriteExt};
//!
//! let byte = run_simulation(7, async |simulation| {
//!     let (server, client) = (simulation.add_host("server"), simulation.add_host("client"));
//!     let listener = server.start_process().network.listen("server:1").await.unwrap();
//!     server.spawn_task(async move { listener.accept().await?.write_u8(42).await });
//!
//!     let network = client.start_process().network;
//!     client.run_task(async move { network.connect("server:1").await?.read_u8().await }).await
//! });
//! assert_eq!(byte.unwrap(), 42);
//! ```

mod cpu;
mod disk;
mod file_content;
mod network;
mod panics;
mod process;
mod simulation;

pub use cpu::CpuCosts;
pub use disk::{DiskCopy, DiskOperation, SimulatedDisk};
pub use simulation::host::Host;
pub use simulation::{Simulation, get_current_elapsed_time, run_simulation};

/// A generator whose output is the same on every platform and in every release.
pub type SeededRandom = rand::rngs::Xoshiro256PlusPlus;
