# A further column of a table of packages was dropped unsaid

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** With the columns `Package,Affected version,Up to`, `advisory check` looked for the first version alone, and said that no host matches. So it did with a column `Operator` of `<`.

**Cause.** Any heading that was not understood was taken for one over notes.

**Fix.** A cell under such a heading refuses its row if it starts with a version, or is a sign or words such as "and earlier". A heading is exempt only if all its words are harmless, as in `CVSS` and `Upgrade to`. At first one such word was enough, which let `Not safe` and `Also at risk` through. Reading the two columns as one range was rejected, since `Up to` does not say whether its own version is affected.

**What the first fix missed.** A model testing it found that a heading with `not`, `date` or `time` anywhere in it was still passed over, as in `Up to (not including)` and `Malicious update`. So was an end with no dot, such as `5`, `*` or `latest`. It also refused tables that used to be read: one with a column `Malicious IP`, `Resolved in` or `Installed`, or with a day such as `15.09.2025`.

**Test.** `a_version_or_a_sign_in_a_further_column_is_not_dropped_unsaid`.

**Cost.** A column of decimals under an unusual heading must be deleted first. A version in the middle of a note is still not read.
