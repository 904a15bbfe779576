# A process's name took in a sensitive argument

**State:** fixed

**Found by** a model testing who may see what.

**How it showed.** An analyst's stack of names had `sync --password=SECRET`, from a program that puts its arguments in its title.

**Cause.** A cut name was completed from the command line up to the next space, even where the cut lay within an argument.

**Fix.** A name with a space is completed only from the program's file, or from a path that is one argument among several.

**Test.** `a_title_that_was_cut_within_an_argument_stays_cut`, in `crates/facts/src/sources/process_names.rs`.

**Cost.** A titled process with a space in its name stays cut if its file does not show the rest.
