# 30. Dead osquery and Suricata logs pass for fresh, and three smaller facts are wrong

**State:** fixed

**How it showed.** One line from a clock that was ahead kept a dead osquery fresh. A rotation made a dead Suricata fresh. An empty dropped file left an earlier default. A process whose first thread had ended had no command. A listener's address was `::ffff:127.0.0.1`.

**Cause.** The greatest time ever logged was kept, and an empty log's modification time was trusted. The other three cases were not thought of.

**Fix.** A log is as fresh as its last line, and a time in the future counts for nothing. A dropped file that ends too soon takes away all earlier facts. A zombie's command comes from its threads, and listeners' addresses are made plain.

**Test.** `crates/facts/tests/wrong_facts.rs`.

**Cost.** A dropped file that is caught half written now hides the earlier files' facts until the next reading.

**Checked.** The changes were read, and their tests run again. `broken.json` in an older test is now malformed and not cut short, which is right, since the two must differ. Nothing was found.
