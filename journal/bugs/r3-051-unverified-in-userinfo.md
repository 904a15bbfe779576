# An address that only UserInfo marks as unverified signs on

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** Another account signed on under a person's address, and deleted their monitor.

**Cause.** UserInfo was read only for a missing name or groups.

**Fix.** It is also read if the name is an address, and the ID token does not say whether that is verified. `nbf` and a lone foreign `azp` are checked too.

**Test.** `an address that only UserInfo marks as unverified gives no session` in `crates/tallyproof/tests/console/sign-on.test.js`.

**Cost.** One more call at such providers, and no sign-on while it fails. A model testing monitors and access took that for a regression. It stays, since a failed call hides the very mark that it was for. The refusal now names UserInfo: `nor does one that UserInfo cannot be asked about`.
