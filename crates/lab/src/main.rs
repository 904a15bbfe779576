fn main() -> std::process::ExitCode {
    tallyproof_lab::cli::main()
}
