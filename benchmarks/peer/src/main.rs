//! Keeps a closure under `rdfs`, or under `owl-horst` without equality, up to date with differential dataflow.
//!
//! `differential-peer rdfs|horst WORKERS FOLDER...` takes one folder after the other, and prints a line of JSON for each. It adds the
//! lines of its `.nt` files, and deletes those of the others. A triple that is deleted must have been added exactly once.

mod closure;
mod text;

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::Barrier;
use std::time::Instant;

use differential_dataflow::input::Input;
use rustix::time::{clock_gettime, ClockId};
use timely::dataflow::operators::probe::Handle;

use self::text::{Dictionary, Triple};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static FACTS: AtomicI64 = AtomicI64::new(0);

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (horst, workers) = (arguments[0] == "horst", arguments[1].parse().expect("a number of workers"));
    let (terms, barrier) = (Dictionary::new(), Barrier::new(workers));
    let config = if workers == 1 { timely::Config::thread() } else { timely::Config::process(workers) };
    let work = move |worker: &mut timely::worker::Worker| {
        let probe = Handle::new();
        let mut input = worker.dataflow::<u32, _, _>(|scope| {
            let (input, base) = scope.new_collection::<Triple, i32>();
            let facts = closure::closure(base, &terms, horst).inspect_batch(|_, changes| {
                FACTS.fetch_add(changes.iter().map(|it| i64::from(it.2)).sum(), Relaxed);
            });
            facts.probe_with(&probe);
            input
        });
        for (folder, next) in arguments[2..].iter().zip(1..) {
            barrier.wait();
            let (began, cpu) = (Instant::now(), cpu_seconds());
            for file in std::fs::read_dir(folder).expect("a folder") {
                let path = file.expect("a file").path();
                let sign = if path.extension().is_some_and(|it| it == "nt") { 1 } else { -1 };
                for some in terms.read(&path, worker.index(), workers).chunks(1 << 16) {
                    some.iter().for_each(|&triple| input.update(triple, sign));
                    input.flush();
                    worker.step();
                }
            }
            input.advance_to(next);
            input.flush();
            while probe.less_than(&next) {
                worker.step_or_park(None);
            }
            worker.step();
            if barrier.wait().is_leader() {
                let (seconds, cpu, facts) =
                    (began.elapsed().as_secs_f64(), cpu_seconds() - cpu, FACTS.load(Relaxed));
                println!(r#"{{"seconds": {seconds}, "cpu_seconds": {cpu}, "facts": {facts}}}"#);
            }
        }
        barrier.wait();
        // Freeing the arrangements would take seconds.
        std::process::exit(0)
    };
    let _: timely::communication::WorkerGuards<()> =
        timely::execute(config, work).expect("the workers start");
}
