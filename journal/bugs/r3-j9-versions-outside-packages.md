# Advisories' own numbering was not known outside `packages`

**State:** fixed

**Found by** a model reading the journal.

**How it shows.** In osquery's rows ImageMagick's `7.1.1.29` was not `< "7.1.1-36"`. Azul's Java `17.46.19`, which is 17.0.9, passed for newer than `17.0.10`. `5.6.1+really5.4.5` did not start with `5.4.`.

**Cause.** Numbering goes by a package's name, and only `packages` was searched for those.

**Fix.** Any record with such a `name` has its `version` compared by that product's rules, and a date is a date in any fact. Azul's and IBM's own numbers fail against an update of the same Java, since only a table of their releases could decide. `startsWith` takes what follows `really`.

**Cost.** In those records `version` is compared as a version by every operator. A bare fact such as `{"java": "8u392"}` still names no product.

**Test.** `a_version_in_an_osquery_row_is_numbered_as_its_products_advisories_are` and `a_vendors_own_number_says_nothing_of_which_update_of_java_it_is`, in `crates/question/tests/false_answers.rs`.

**Checked.** Another model found that IBM's `8.0.8.15` then failed `== "8.0.8.x"`, since only four numbers showed IBM's numbering. `8.0.8` and `1.8.0.8` are now its series, as the second test shows. So against those two vendors' packages, an update below 20 must be written as `8u11` or `1.8.0_11`.
