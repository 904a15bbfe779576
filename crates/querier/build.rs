fn main() {
    // `include_dir!` cannot tell Cargo about a file that has been added.
    println!("cargo::rerun-if-changed=console");
}
