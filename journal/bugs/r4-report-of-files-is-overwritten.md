# Looking at a cleaned host erased its saved report of files

**State:** fixed

**Found by** a model following the guides.

**How it showed.** After a host was cleaned and restarted, `host files` replaced the only record of the file's path. After a reimaging, `host show` had none.

**Cause.** A host had one row, under its key, and each report replaced it.

**Fix.** The row keeps each file that a later report lacks. The findings list those as `earlier`, with those of the other machines that had the name. Rows of 0.3.0 read as having none.

**Test.** `a_file_that_a_report_named_stays_listed_once_its_host_is_cleaned_or_replaced`.

**Cost.** At most 5,000 paths a machine.
