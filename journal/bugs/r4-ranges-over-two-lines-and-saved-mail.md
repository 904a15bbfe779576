# A feed's range became its ends, and a saved e-mail's address became another

**State:** fixed

**Found by** a model testing clients and connectors.

**How it showed.** `Start IP:` and `End IP:` on two lines published two hosts, as did `91.200.12.0 (/24)` and a registry's `91.200.12.0|1024` one. An address that quoted-printable had cut at the end of a line lost its last digit. Nothing was said, and hosts in touch with the range said no.

**Cause.** Ranges were joined only within a line, a row or an object. Nothing knew an e-mail's encoding.

**Fix.** A labelled address stays open for the next four lines. It is joined if the labels can only be a range's, and is doubtful if they may be two hosts'. An encoded e-mail is refused, since its headers have addresses of their own, and its author meant the text or an attachment. Numeric references are decoded, and a policy zone's `rpz-passthru` lines are left out. `!good.com` is still taken, since `!` is a bullet too.

**Test.** `a_range_is_whole_though_its_parts_are_on_several_lines_or_in_other_notations` and `an_encoded_mail_is_refused_since_its_entries_may_be_broken`.

**Cost.** One more pattern for each line that has words before an address.
