//! Runs real and faulty executor processes.

mod partial;
mod process;
mod resources;
mod sandbox;
mod worker;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};
use qledger_execution::Program;

macro_rules! list_trials {
    ($($test:path),* $(,)?) => {
        vec![$(Trial::test(stringify!($test), || {
            $test();
            Ok(())
        })),*]
    };
}

/// This test binary, as the `flat` executor.
fn build_flat_program() -> Program {
    Program::from_binary(std::env::current_exe().unwrap(), "flat")
}

fn main() -> ExitCode {
    if std::env::args().skip(1).eq(["executor", "run", "flat"]) {
        return qledger_executor_flat::run();
    }
    if std::env::args().skip(1).eq(["idle-threads"]) {
        return resources::run_idle_threads();
    }
    if let [_, mode, directory, address] = &std::env::args().collect::<Vec<_>>()[..]
        && mode == "probe"
    {
        return sandbox::run_probe(directory.as_ref(), address);
    }
    // SAFETY: no other thread has started.
    unsafe { std::env::set_var(sandbox::SECRET_VARIABLE, "secret") };
    let trials = list_trials![
        partial::witnesses_serve_every_block_of_the_vectors,
        partial::witnesses_name_the_accounts_of_holds_and_span_shards,
        process::conformance_passes_a_real_executor_and_fails_others,
        process::invalid_replies_are_refused,
        process::hung_executor_times_out,
        process::child_inherits_no_descriptor,
        resources::too_many_runnable_threads_are_killed,
        resources::too_many_idle_threads_are_killed,
        resources::test_bug_705_excessive_memory_is_killed_and_shared_pages_count_once,
        resources::test_bug_926_memory_counts_after_the_main_thread_exits,
        resources::test_bug_926_memfd_create_is_refused,
        resources::descendant_has_the_highest_oom_score_and_dies_with_the_executor,
        sandbox::executor_beside_the_key_reads_only_its_checkpoint,
        sandbox::shell_and_python_wrappers_run,
        sandbox::kernel_without_landlock_starts_no_executor,
        sandbox::key_in_a_library_directory_is_refused,
        worker::commits_a_pending_block_and_discards_a_losing_one,
        worker::catches_up_from_the_ledger_before_executing,
        worker::catches_up_across_the_upgrade_to_version_4,
        worker::partial_executor_waits_for_the_state_and_catches_up,
        worker::reports_each_kind_of_contradiction,
        worker::refuses_a_program_of_another_implementation,
        worker::reports_an_exit_without_a_further_request,
        worker::imports_once_its_predecessor_has_stopped,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
