# An advisory was read only in part, so hosts said a false no

**State:** fixed

**Found by** a model testing one host's verdict on libraries and advisories.

**How it showed.** Each of these gave a verified no, and exit code 0:

- Log4Shell's ranges, as Maven writes them, became six exact versions.
- Names such as `[a](link)`, `pypi:a`, `g:a:jar` and `@runtime/a` were published, though no package can have them.
- Rows of JSON under an unknown key, and rows above a heading, vanished.
- `<= 1.4` denied 1.4.2, and `2.x` denied `2.0-beta9`.
- `Azure Linux:2`, `RHEL 9.x`, `Debian 11, 12` and some of SUSE's modules became releases that no host has, or only the first.

Besides, one withdrawn record refused all the files beside it, and a table of indicators lost its packages.

**Cause.** Each reader searched for what it knew, and passed over the rest.

**Fix.** Each now consumes its input, and what is left over is damaged or is reported with exit code 4. `Origin::could_name` holds names to their ecosystem's grammar, for the API too. Hosts read a series and a short version in a list as they do in a question. [The design](../reading-advisories-whole.md) has the choices.

**Test.** `crates/indicators/tests/advisories.rs`, from `a_cell_is_read_to_its_last_character` on, and `a_list_reads_a_series_and_a_short_version_as_a_question_does`.

**Cost.** Some tables that were misread are now refused. An agent of 0.3.0 cannot read an entry with a series, such as `=2.x`, so it fails where it used to match. A list of 0.3.0 keeps its misreadings until it is published again.
