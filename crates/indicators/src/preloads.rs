//! Keeps a preloaded library from falsifying what a program reads.
//!
//! Such a library, named in `/etc/ld.so.preload` or `LD_PRELOAD`, hides processes, files and sockets by
//! standing in for the C library's functions. The loader takes each function from the first library that
//! has it, and `LD_PRELOAD` comes before that file. So the program starts again with the C library itself
//! there. That covers every function, in every dependency and child, however the program was built.

use std::env;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use object::{Object, ObjectSymbol};

const LIBC: &str = "libc.so.6";
const PRELOAD: &str = "LD_PRELOAD";
/// What `LD_PRELOAD` is meant to be.
const CHOSEN: &str = "TALLYPROOF_PRELOAD";
/// A library that has nothing else can hide nothing, and stays ahead of the C library.
const CLOCKS: [&str; 5] = ["clock_gettime", "clock_nanosleep", "gettimeofday", "nanosleep", "time"];
const HAS_A_LOADER: bool = cfg!(all(target_env = "gnu", not(target_feature = "crt-static")));

/// Call it before the program has done anything. It may start the program again, as the same process.
///
/// It does not first ask whether anything is preloaded, since the library would be the one to answer.
pub fn overrule() -> Result<()> {
    let preload = env::var_os(PRELOAD);
    if let Some(chosen) = env::var_os(CHOSEN) {
        ensure!(
            preload.map_or_else(is_out_of_reach, |it| it == chosen),
            "a preloaded library could hide things from this program, since {PRELOAD} is not \
             {CHOSEN}: look at /etc/ld.so.preload and at the service's environment"
        );
    } else if HAS_A_LOADER {
        let preload = preload.unwrap_or_default();
        let clocks = preload.as_bytes().split(|it| b" :".contains(it)).map(OsStr::from_bytes);
        let clocks = Vec::from_iter(clocks.filter(|it| is_only_a_clock(it.as_ref())));
        let own_file = OsStr::from_bytes(rustix::param::linux_execfn().to_bytes());
        let (mut command, mut arguments) =
            (Command::new(Path::new(".").join(own_file)), env::args_os());
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        put_libc_after(&clocks, &mut command);
        return Err(command.exec()).with_context(|| format!("cannot start {own_file:?} again"));
    }
    Ok(())
}

/// For a child that is this same program, and has an environment of its own.
pub(crate) fn overrule_in(command: &mut Command) {
    put_libc_after(&[], command);
}

fn put_libc_after(libraries: &[&OsStr], command: &mut Command) {
    let all: OsString = [libraries, &[LIBC.as_ref()]].concat().join(":".as_ref());
    command.env(PRELOAD, &all).env(CHOSEN, &all).env_remove("LD_AUDIT");
}

/// The loader drops `LD_PRELOAD` for a program with file capabilities, and still reads its own list.
fn is_out_of_reach() -> bool {
    let list = rustix::fs::stat("/etc/ld.so.preload").map(|it| it.st_size);
    rustix::fs::getxattr("/proc/self/exe", "security.capability", &mut [0; 64]).is_ok()
        && matches!(list, Ok(0) | Err(rustix::io::Errno::NOENT))
}

fn is_only_a_clock(library: &Path) -> bool {
    let bytes = library.is_absolute().then(|| fs::read(library).ok()).flatten().unwrap_or_default();
    object::File::parse(&*bytes).is_ok_and(|file| {
        let names = file.dynamic_symbols().filter(|it| it.is_global() && !it.is_undefined());
        let names = Vec::from_iter(names.map(|it| it.name().unwrap_or_default()));
        !names.is_empty() && names.iter().all(|it| CLOCKS.contains(it))
    })
}
