fn main() -> std::process::ExitCode {
    tallyproof::cli::main()
}
