//! A position-independent program patches 1.4 MB of its own tables as it starts, and those pages
//! can then no longer be shared. Over 3,000 relays that is 4 GB, so the lab is linked at a fixed
//! address. The shipped program keeps its address randomisation.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let target = std::env::var("TARGET").unwrap_or_default();
    let features = std::env::var("CARGO_CFG_TARGET_FEATURE").unwrap_or_default();
    if target.ends_with("linux-gnu") && !features.contains("crt-static") {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}
