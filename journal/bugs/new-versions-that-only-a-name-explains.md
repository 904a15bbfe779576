# Some advisories number a product otherwise than its package does

**State:** open

**How it shows.** Each of these is a no where the truth is yes, but for the last, which is the reverse.

| Installed | Question | The advisory means |
|---|---|---|
| ImageMagick `8:7.1.1.29+dfsg1-1` | `< "7.1.1-36"` | 7.1.1.36 |
| ncurses `6.4+20230625-2`, ca-certificates `20230311` | `< "6.4-20231001"`, `< "2023-12-01"` | A date |
| OpenSSH `1:9.7p1-7` | `<= "9.7"` | The portable release too |
| Java `1:17.0.9.0.9-2.el9`, `8u392-ga-1` | `<= "17.0.9"`, `< "1.8.0_401"` | Any build, and update 401 |
| Java `1:1.8.0.392.b08-4.el8` | `< "8u381"` | 1.8.0.381 |

Debian 12's and Ubuntu's `kernel` also hides its upstream patch level behind a 0, so an upstream range with a lower bound inside that series misses it.

**Cause.** The two texts do not say enough. `7.1.1-36` may be a revision of 7.1.1, and sudo's `1.9.5p1` really is newer than `1.9.5`. A comparison does not know its package's name.

**Fix.** None yet. It needs a mark on each such package's version, from a table of names. [The guide](../../docs/questions.md#versions) says how to write these questions meanwhile.

**Test.** `a_number_after_upstreams_own_hyphen_is_no_revision` in `crates/question/tests/version_order.rs`, which is `should_panic`.
