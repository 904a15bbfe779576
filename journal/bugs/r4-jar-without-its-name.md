# A jar that has its artifact's name nowhere in it is denied

**State:** open

**Found by** a model that was mending the search for libraries.

**How it showed.** A jar with Guava's classes, and with no manifest or `pom.properties`, is found as `guava-31.1.jar` and denied as `lib.jar`.

**Cause.** `Jar::readings` takes names from the file's name, its manifest and its packages. Here the package is `com.google.common`. Only eight libraries are known by a class.

**Fix.** Not made. It would take a table of classes or hashes, or every such jar would have to fail every question about Maven.

**Test.** `a_renamed_jar_that_has_its_name_nowhere_in_it_is_not_denied`, which is expected to fail.
