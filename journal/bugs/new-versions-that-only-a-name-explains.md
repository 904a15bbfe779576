# Some advisories number a product otherwise than its package does

**State:** fixed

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

**Fix.** The mark on an installed version now names its product, from the package's name (`version/products.rs`). If the other side is written in that product's own numbering, the two are compared as numbers. Anything with an epoch or a distribution's revision still goes to the package's manager.
Dates turned out to need no name, since eight digits that make a date are no ordinary revision. The kernel's mark carries the third number of the new fact `kernel_upstream`.

Rewriting the installed text instead was simpler, but groups and exports would then show a version that no package manager prints. `17` is 17.0.0 and not every 17, so that `> "17"` keeps its meaning.

**Left.** A product that the table lacks is ordered as before, and so are versions in osquery's rows.

**Test.** `a_number_after_upstreams_own_hyphen_is_no_revision` and the four after it, in `crates/question/tests/version_order.rs`.
