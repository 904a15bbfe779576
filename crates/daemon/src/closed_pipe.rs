//! Ends a command quietly once its reader, such as `head`, has gone.
//!
//! SIGPIPE would do that, but it would also end a service whenever a peer or a child hangs up. So
//! it stays ignored, and the failed write is recognised: as an error, or as the panic of `println!`.

use std::io::{self, ErrorKind};
use std::panic::{self, PanicHookInfo};
use std::process;

/// What a shell reports of a program that SIGPIPE has ended.
pub const EXIT_CODE: u8 = 141;

/// Makes a failure of `println!` and its kin an exit, and no crash.
pub fn catch_failed_prints() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        exit_if_print_failed(panic);
        usual(panic);
    }));
}

pub(crate) fn exit_if_print_failed(panic: &PanicHookInfo) {
    let message = panic.payload_as_str().filter(|it| it.starts_with("failed printing to std"));
    let Some(message) = message else { return };
    let code = message.strip_suffix(')').and_then(|it| it.rsplit(' ').next()?.parse().ok());
    if code.is_some_and(|it| io::Error::from_raw_os_error(it).kind() == ErrorKind::BrokenPipe) {
        process::exit(EXIT_CODE.into());
    }
    _ = io::Write::write_all(&mut io::stderr(), format!("error: {message}\n").as_bytes());
    process::exit(1);
}

/// The error of a call to a querier or of a file says what it concerns, and so is never bare.
pub(crate) fn is_cause_of(error: &anyhow::Error) -> bool {
    let bare = error.chain().next().and_then(|it| it.downcast_ref::<io::Error>());
    bare.is_some_and(|it| it.kind() == ErrorKind::BrokenPipe)
}
