# A path with a count or a placeholder was clean

**State:** fixed

**Found by** a model testing what one agent says.

**How it showed.** `/usr/bin/[a-z]{10}`, `{random-name}` and `$name` were looked for letter for letter.

**Cause.** Only braces with letters or commas, and variables in capitals, were known as placeholders.

**Fix.** All braces but a GUID's are refused. So are variables in small letters, the forms of regular expressions, `printf` and `mktemp`, and brackets that describe a name.

**Test.** `a_path_that_no_host_could_make_sense_of_is_refused_with_the_reason` in `crates/indicators/src/paths.rs`.

**Cost.** Such a path that is already published can still match as it is written, and otherwise leaves hosts `outside_limits`.

**Checked.** Another model found that real names such as `B$b.class`, `~$report.docx` and `a%20d.sh` were refused too. They are taken again: `a_path_means_what_its_report_means`.
