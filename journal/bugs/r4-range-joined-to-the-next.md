# The end of a range of one address was joined to the next range

**State:** fixed

**Found by** a model testing the new reader of ranges on two lines.

**How it showed.** A firewall's `start-ip` and `end-ip` of 91.200.12.1, followed by the range from 45.1.1.1 to 45.1.1.9, published 45.1.1.1-91.200.12.1. That is 785 million addresses, so nearly every host would match.

**Cause.** Two equal ends were not joined, so the second stayed open for the next labelled line.

**Fix.** Two equal ends close their range.

**Test.** `the_end_of_a_range_of_one_address_is_not_joined_to_the_next_range`.

**Cost.** None.
