fn main() -> std::process::ExitCode {
    qledger_executor_tree::run()
}
