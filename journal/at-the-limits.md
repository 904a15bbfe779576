# The promises at 400,000 hosts, under load and faults

## The questions

Each needs the full size on 32 quiet cores, for longer than a benchmark's run may last.

1. With each hostile mode in front of a fifth of the fleet, at 300 questions a minute, are 95% of the replies `suspect`, or else right?
2. Are 99.5% verified through each of `drill`'s faults, with the queriers in three sites, and while 30% of the hosts switch off and on?
3. Does half an hour of an incident's load, with hunts and a fault every minute, give a wrong answer, a lost one, a late one, or memory that keeps growing?
