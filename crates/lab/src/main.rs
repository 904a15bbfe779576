fn main() -> std::process::ExitCode {
    // The lab's queriers are this program, and compile YARA rules in a child of their own.
    tallyproof_indicators::scanner::run_if_called();
    tallyproof_lab::cli::main()
}
