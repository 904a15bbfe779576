# Outages blames a store whose relays are dead

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It offered "Confirm outage" while hosts checked in, and its state flapped.

**Cause.** The state went only by how many hosts had checked in so far.

**Fix.** An unheard store whose relays are all down is cut off, with advice about them. Fleet counts the relays that are down.

**Test.** The end of `crates/tallyproof/tests/console/outages.test.js`.

**Cost.** None.
