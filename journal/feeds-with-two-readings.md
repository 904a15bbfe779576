# A feed with two readings is asked about

## The problem

The reader guessed whether two addresses were a range, whether a network was meant, and whether a link was a source. Each guess had been mended up to four times, and three tests were still expected to fail.
It also took an OSV record's versions for addresses, and `docker.io/maker/tool` for a link. And a list `x_domains` of 0.2.0 went with `x` by its name alone.

## The rule

An entry with two readings refuses the file, until the operator says `--doubtful take`, `--doubtful skip` or `--column`. The list keeps that choice. Every doubt has a wide reading and a narrow one, so one option serves all three. A separate option for each was considered, and mixed needs are met by `--column`.

Gone are the test for ports and protocols beside `from` and `to`, the limits of a /8 and of 100 fields, and the search of inner objects for hosters. So is `own_family`, which guessed at what old command lines meant.
What a file states is still believed: a heading such as "References", a hyperlink's markup, labels for a start and an end, and two addresses that bound an aligned block. So are the lists of well-known sites, which gained the public registries.
Dropping those too was considered and not tried, since most reports have such links.

An old list of no family is replaced or withdrawn with a file only after `--adopt`. Publishing the same entries needs none.

## What it costs

ESET's public `malware-ioc` has 253 files that 0.2.1 read. 244 give the same entries with no option, among them all 14 in JSON and all 118 lists of hashes. The other nine are reports with a bare link, and are refused.
Going by the first link that each refusal quotes, six of them had listed a source, such as `man7.org`, and three an indicator. No file's entries changed silently. Other publishers' feeds were not measured.
The first attempt also asked about `C2: http://…`, and an existing test caught that.

A table of a host and its network, or of flows under `from` and `to`, was often read rightly before, and now costs one option. A feed of several kinds that 0.2.0 began is refused once.

The reader lost 267 lines and gained about 860, with the work on [memory](memory-of-feeds.md).

## Tests that were replaced

| Old | New | Why |
|---|---|---|
| `the_two_hosts_of_a_flow_make_no_range`, `nor_do_two_that_are_near_each_other_in_a_table_with_no_ports` | `two_addresses_that_may_be_a_flow_or_a_range_are_asked_about` | The same files, and two from `a_range_is_never_its_two_ends`, are refused and then read both ways. |
| `the_network_that_a_listed_host_is_in_is_left_out_and_named`, `so_is_the_network_in_which_a_listed_domain_resolves`, `so_is_one_whose_host_is_in_another_inner_object` | `a_network_whose_record_also_gives_a_host_in_it_is_asked_about` | Likewise. Four files whose network was taken are now asked about, or gave way to one of the same form that is. |
| `a_sources_bare_link_at_the_start_of_a_line_is_left_out_or_named` | `a_reports_link_that_is_neither_labelled_nor_defanged_is_asked_about` | Likewise. |
| `an_old_list_that_was_published_apart_stays_apart`, `an_old_files_list_stays_with_the_others_when_it_is_corrected_by_itself`, `a_kind_that_an_old_feed_gains_is_not_apart_from_it` | `a_list_of_no_known_family_is_replaced_only_under_its_own_name_until_it_is_adopted`, `a_list_of_no_known_family_is_withdrawn_only_under_its_own_name` | The last one's mechanism is gone. |

The tests of planted indicators and of markup now give a `doubtful`. Both values of a repeated JSON key are now taken, where one was only named.
