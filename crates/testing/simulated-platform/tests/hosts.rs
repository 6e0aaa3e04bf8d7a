use std::{
    io::{self, ErrorKind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use pagefork_platform::Stream;
use pagefork_simulated_platform::{CpuCosts, DiskOperation, Host, Simulation, run_simulation};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep, timeout},
};

const SECOND: Duration = Duration::from_secs(1);

/// Returns an echo server, a client host and a connection between them.
async fn connect_to_echo_server(simulation: &Simulation) -> (Host, Host, Box<dyn Stream>) {
    let (server, client) = (simulation.add_host("server"), simulation.add_host("client"));
    let listener = server.start_process().network.listen("server:1").await.unwrap();
    server.spawn_task(async move {
        let (mut reader, mut writer) = tokio::io::split(listener.accept().await?);
        tokio::io::copy(&mut reader, &mut writer).await
    });
    let stream = client.start_process().network.connect("server:1").await.unwrap();
    (server, client, stream)
}

/// Returns `TimedOut` if nothing arrives within a second.
async fn read_byte(stream: &mut Box<dyn Stream>) -> Result<u8, ErrorKind> {
    let result = timeout(SECOND, stream.read_u8()).await.map_err(io::Error::from).flatten();
    result.map_err(|error| error.kind())
}

#[test]
fn hold_data_while_a_link_is_blocked() {
    run_simulation(1, async |simulation| {
        let (server, client, mut stream) = connect_to_echo_server(&simulation).await;
        simulation.block_link(&server, &client);
        stream.write_u8(7).await.unwrap();
        assert_eq!(read_byte(&mut stream).await, Err(ErrorKind::TimedOut));
        simulation.heal_network();
        assert_eq!(read_byte(&mut stream).await, Ok(7));
        simulation.reset_connections(&server);
        assert_eq!(read_byte(&mut stream).await, Err(ErrorKind::ConnectionReset));
    });
}

async fn measure_round_trip(stream: &mut Box<dyn Stream>) -> Duration {
    let start_time = Instant::now();
    stream.write_u8(7).await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap(), 7);
    start_time.elapsed()
}

#[test]
fn delay_data_on_a_slow_or_lossy_link() {
    run_simulation(1, async |simulation| {
        let (server, _, mut stream) = connect_to_echo_server(&simulation).await;
        simulation.slow_link(&server, SECOND);
        assert_eq!(measure_round_trip(&mut stream).await.as_secs(), 2);
        simulation.restore_link(&server);
        simulation.drop_packets(&server, 0.1);
        let mut late_count = 0;
        for _ in 0..1000 {
            late_count += u32::from(measure_round_trip(&mut stream).await >= SECOND / 5);
        }
        assert!((150..230).contains(&late_count), "late_count={late_count}, expected about 190");
    });
}

#[test]
fn delay_data_on_a_slow_cpu() {
    run_simulation(1, async |simulation| {
        let (server, _, mut stream) = connect_to_echo_server(&simulation).await;
        server.set_cpu_costs(CpuCosts { message: SECOND, handshake: SECOND * 5 });
        assert_eq!(measure_round_trip(&mut stream).await.as_secs(), 5);
        assert_eq!(measure_round_trip(&mut stream).await.as_secs(), 1);
        assert_eq!(server.count_handshakes(), 1);
        server.set_cpu_costs(CpuCosts::default());
        server.throttle_cpu(SECOND, SECOND * 10);
        measure_round_trip(&mut stream).await;
        assert_eq!(simulation.get_elapsed_time().as_secs(), 10);
    });
}

#[test]
fn reset_and_refuse_connections_after_a_crash() {
    run_simulation(2, async |simulation| {
        let (server, client, mut stream) = connect_to_echo_server(&simulation).await;
        server.get_disk().lose_power();
        assert_eq!(read_byte(&mut stream).await, Err(ErrorKind::ConnectionReset));
        let result = client.start_process().network.connect("server:1").await;
        assert_eq!(result.err().unwrap().kind(), ErrorKind::ConnectionRefused);
    });
}

#[test]
fn advance_time_but_not_tasks_during_a_pause() {
    run_simulation(3, async |simulation| {
        let host = simulation.add_host("host");
        host.start_process();
        let observed_seconds = Arc::new(AtomicU64::new(0));
        let shared_seconds = observed_seconds.clone();
        let task = host.spawn_task(async move {
            let start = Instant::now();
            loop {
                sleep(SECOND / 10).await;
                shared_seconds.store(start.elapsed().as_secs(), Ordering::Relaxed);
            }
        });
        sleep(SECOND * 3 / 2).await;
        host.pause_process();
        sleep(SECOND * 60).await;
        assert_eq!(observed_seconds.load(Ordering::Relaxed), 1);
        host.resume_process();
        sleep(SECOND / 10).await;
        assert_eq!(observed_seconds.load(Ordering::Relaxed), 61);
        host.crash_process();
        assert!(task.await.unwrap_err().is_cancelled());
    });
}

#[test]
#[should_panic(expected = "host server: panicked")]
fn fail_when_a_detached_task_panics() {
    run_simulation(4, async |simulation| {
        let host = simulation.add_host("server");
        let environment = host.start_process();
        host.spawn_task(async move { environment.run_blocking(|| panic!("in a job")).await });
        sleep(SECOND).await;
    });
}

#[test]
#[should_panic(expected = "host server: panicked")]
fn fail_when_a_task_panics_after_a_disk_error() {
    run_simulation(4, async |simulation| {
        let host = simulation.add_host("server");
        let file_system = host.start_process().file_system;
        host.get_disk().set_error_probability(DiskOperation::Write, 1.0);
        host.spawn_task(async move { file_system.create_directory("/data".as_ref()).unwrap() });
        sleep(SECOND).await;
    });
}

#[test]
fn repeat_the_trace_of_a_seed() {
    let get_trace_hash = |seed| {
        run_simulation(seed, async |simulation| {
            let (_, _, mut stream) = connect_to_echo_server(&simulation).await;
            for byte in 0..100 {
                stream.write_u8(byte).await.unwrap();
                assert_eq!(read_byte(&mut stream).await, Ok(byte));
            }
            simulation.get_trace_hash()
        })
    };
    assert_eq!(get_trace_hash(5), get_trace_hash(5));
    assert_ne!(get_trace_hash(5), get_trace_hash(6));
}
