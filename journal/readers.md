# Every reader says what the answer says

## The problem

The answers' intervals held the truth, and the words round them did not. With a question that failed on four hosts of six, `complement` was 6, and `verify` and the Python example printed "6 that do not".
With ten of 19 matches unplugged, `ask` opened with "9 hosts match". With 80 stores of 100 closed, and all 500 matches in them, it said "0 to 5, 95% sure". A question about one host that was off was a `verified` 0.
The console gave 100 for 543 earlier matches, and called 200, 0, 5, 40, 140 "Shrinking". Several of these came from a rule that was written once in Rust and again in JavaScript.

## Evidence version 4

`verify` works the status out again, so a new rule for it needs a new version.

| Option | Why not |
|---|---|
| Copy version 3 into `old/`, as was done for 1 and 2 | Those had other layouts. Version 3 differs in three lines, and a copy would be about 700 lines in Rust, and more in each of two Python checkers. |
| Keep version 3, and mend only the words | Programs read `complement` and the exit code. |
| **One layout, and a `Version` that three lines ask about** | Chosen. New fields are left out while they are empty, so saved evidence keeps its signed bytes. |

A saved answer of version 3 cannot change, so its readers allow for it: "53 that do not, or failed", and no likely range if any host was switched off.

The rule for a scope that is switched off is "nobody in it was heard", and not "all are off". A closed store with a twentieth of its hosts away is not all off, and is too little silent to be `suspect`.

## The likely range

| Option | Why not |
|---|---|
| Give none when a whole store is absent | A large fleet always has such a store, and scripts were told to read the field. |
| Allow for the hosts of closed stores | A store that switches its tills off and leaves its server on is not closed, and its tills are no random sample either. |
| **Allow for every host that is switched off** | Chosen. At night the range is as wide as the interval, which is the truth. |

## The trend

The old rule wanted the count to pass the earlier likely range. That range already held every host of a dark store, so one dark store of 190 hid a growth from 5 to 140, and with closed stores in it nothing would show at night.
The rule now goes by what *changed* among the hosts with no verdict. A rise that the returning hosts could explain is "or newly heard", and a fall that the departing ones could explain is not shown.

A first version allowed for no chance between suspect answers. On 30,000 hosts with 14% of them coming and going, it called 7,367 to 7,370 a rise. Suspect answers now allow for the spread of the unheard matches, but not for their number.

With the lab's usual churn, on 30,000 uneven hosts, four watches ran for two minutes while a store went dark, 60 stores of 160 closed and opened, and a querier was killed. Three questions whose truth never moved showed no change in 108 answers.
The fourth showed each of its three rises and its fall at the first answer that had them.

The console sends each answer's `level` to `POST /v1/trend`. Working the trend out from History would have read up to 50,000 labels for each point, and missed the answers that were not saved.

## Smaller choices

- **Stores and regions with no match heard are in `unheard_groups`,** and not in `groups`. In a large fleet nearly every store has an unheard host, so a script that takes `groups` for the infected stores would have got them all.
- **A doubtful monitor is saved, and is never "OK".** `load == 1.5` and a fact that no question has used yet both look like mistakes, so a refusal would turn away good monitors.
- **A reload needs a service worker,** since nothing else runs when the page's own querier is dead. Moving the tab to another querier would lose the token and any answer that was not saved.
