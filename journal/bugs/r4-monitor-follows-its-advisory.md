# An advisory's monitor stayed OK when a revision added a kind of entry

- **Found by:** a model using the product as a new user would.
- **How it showed:** the revision had the first hash, and `list check` found a host that ran that program. The monitor went on with verified counts of 0.
- **Cause:** the question that the guide gives to a monitor names only the lists of that moment. So did one for libraries, when a list of packages gained a system's package.
- **Fix:** setting a monitor records the families of lists that its question covers whole, and each check adds the tests that they have gained (`monitors/src/family.rs`). Only the owner of such a family, or whoever may reword the monitor, can add a list to it.
- **Not chosen:** a word for a family in the language, which agents of 0.3.0 could not read, and which would not mend the monitors that exist. Rewriting the question at each publication, which a script that sets its monitors again would undo. Widening any question that reads one of the lists, which would spoil a monitor that is meant for domains alone.
- **Tests:** `only_a_question_about_all_of_an_advisory_gains_its_new_kinds`, and `an_advisorys_monitor_asks_about_a_kind_that_its_publisher_adds_and_nobody_else_may`.
- **Cost:** each such check reads the table of lists. Tests are known by their text, so one with a renamed variable is not followed. A monitor of 0.3.0 that already lacks a list follows it only if that is still at its first version.
