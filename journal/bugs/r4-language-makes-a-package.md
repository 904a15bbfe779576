# A type such as `Go C2` made a domain into a package

**State:** fixed

**Found by** a model testing the readers of feeds.

**How it showed.** The row `Java dropper,evil-c2.com` gave a list of packages, and no host was asked about the domain.

**Cause.** A type counted as an ecosystem if its first word was one.

**Fix.** If the type goes on with a word that is not about packages, and the value is a URL, an address or a domain, the row is no package. npm and PyPI have names such as `socket.io`, so there a bare domain counts as damaged. `C2` is a type of indicator.

**Cost.** `npm malware,socket.io` needs a version or a plainer type. Without, `list publish` takes the domain, names the row as not checked, and exits with 4.

At first any single label passed for a domain. A model that tested the fix with `list publish` found `Go typosquat,boltdb-go` left out, and `npm malware,event-stream` called damaged. A domain here now needs a dot.

**Tests.** `a_name_with_no_dot_stays_a_package_whatever_follows_its_ecosystem` and `the_language_of_some_malware_does_not_make_its_domain_a_package`.
