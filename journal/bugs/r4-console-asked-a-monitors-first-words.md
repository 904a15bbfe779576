# The console asked a monitor again without the lists that its advisory had gained

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** A monitor fired on a new kind of entry. "Ask it now" then showed a green "No host matches".

**Cause.** The console read `where`, and never `asks`.

**Fix.** The pages of monitors and hunts show `asks` if there is one, and "Ask it now" and "Hunt again" use it.

**Test.** "a monitor whose advisory has gained a list is asked again in its wider words", in Chromium.
