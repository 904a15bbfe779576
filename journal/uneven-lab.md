# The lab's fleet can be uneven

`--profile uneven` gives each store an uplink of its own class, with one queue and shared outages, and makes some hosts slow or absent. The simulator and the running lab use the same models, and end with the same summary.

## The problem

Every link in the lab was alike, and lost each datagram on its own. Timeouts and a pacer for the whole fleet suit exactly that network, so the lab could not show what they cost on any other.

## What was chosen

These were reasoned, and no alternative was built.

- **The agents' process holds a store's queues,** both ways. A store's three relays are separate processes, and its traffic meets nowhere else. So no store is split between processes.
- **Classes, outages, and who is slow or absent follow from the seed,** so processes agree without talking, and the protocol is told nothing.
- **An absent host links once before it goes down.** Its relays then have its address and spend bytes on it, as they would for a real one.
- **Faults that take stores take one of each class first.** Only 1% are on satellites, and a random fifth of a small fleet often has none.
- **Hearing is judged against the lab's own record** of who ran and had an honest, live route. An answer that honestly lists a running host as unheard is not wrong, but it is counted.

## The first figures

With the protocol of `bcc8b30`, in the simulator, at 10,000 agents and 50 questions a minute, the median of 12 waits was 3.4 s. DSL stores' queues dropped 56% of what was sent to them, and broadband's 11%.
The links above the stores lost 19.0%, LANs 20.1%, and no store's peak passed its class's rate by more than 0.01 Mbit/s.

    tallyproof-lab simulate --agents 10000 --threads 3 --profile uneven --tolerance 0.08 --rate 50 --questions 12 --seed 3 --verbose
