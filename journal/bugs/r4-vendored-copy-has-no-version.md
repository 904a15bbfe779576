# A patched host failed for each package that Next.js carries

**State:** partly fixed

**Found by** a model that was mending the search for libraries.

**How it showed.** Of a patched host's 373 verdicts, 15 failed, and 13 of those for copies in Next.js.

**Cause.** Its build strips the version from each copy's manifest.

**Fix.** A copy takes the exact release that its carrier's `devDependencies` give for its folder, aliases too. The others stay without a version, and so do those in archives. The other two failures, a Go program that has only a commit and a jar that shows no group, have no grounds for a no.

**Test.** `a_package_that_another_has_copied_in_is_listed_and_an_entry_point_is_not`.

**Cost.** It trusts a package to have been built from what it pins. Of the 150 libraries in Next.js 15.2.2, 27 now lack a version, where 139 did. React is among them. The scan took the same time. The 373 verdicts were not tried again.
