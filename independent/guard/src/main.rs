fn main() -> std::process::ExitCode {
    qledger_guard::run()
}
