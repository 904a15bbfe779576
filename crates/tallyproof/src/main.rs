fn main() -> std::process::ExitCode {
    tallyproof_indicators::scanner::run_if_called();
    tallyproof::cli::main()
}
