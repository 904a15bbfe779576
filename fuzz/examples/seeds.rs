//! Writes each target's seeds into `corpus/TARGET`.

use std::{fs, io, path::Path};

fn main() -> io::Result<()> {
    for target in tallyproof_fuzz::TARGETS {
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target.name);
        fs::create_dir_all(&dir)?;
        for (number, seed) in (target.seeds)().into_iter().enumerate() {
            fs::write(dir.join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
