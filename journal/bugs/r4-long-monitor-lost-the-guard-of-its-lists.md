# Any analyst could change the lists of a monitor with a long question

- **Found by:** a model testing the fixes of monitors.
- **How it showed:** an admin's monitor of 718 bytes followed an advisory. Another analyst added a list to that advisory, which stopped the monitor, and then replaced its addresses.
- **Cause:** the guard looked for the list in the widest question that the monitor could ask, and skipped one that did not compile, as when it has over 768 bytes.
- **Fix:** it also looks in the monitor's own question, and in each test that it could gain.
- **Test:** `a_monitor_reads_its_lists_though_its_wider_question_is_too_long`.
- **Left:** if the advisory's owner adds the list, the monitor still gets no answers until its question is shortened. It says so.
