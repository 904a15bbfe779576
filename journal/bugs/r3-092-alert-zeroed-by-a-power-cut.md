# An alert that a power cut zeroed was denied

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** A host that had said yes gave a verified 0 after it started again.

**Cause.** Zeros were dropped without a gap, and alerts were saved only at a rotation.

**Fix.** Zeros anywhere but at a file's start are lost lines. Alerts are also saved at each new signature.

**Cost.** `signatures` is missing for a day after such a cut. A reading that finds a new signature writes one file.

**Test.** `an_alert_in_an_odd_file_or_a_damaged_line_is_not_denied`, in `crates/facts/tests/log_faults.rs`.
