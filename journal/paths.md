# Paths: trees, cells or a mesh

Each relay has any three parents in the layer above, which makes a mesh and not three trees. With a tenth of the relays lost, that cuts off 0.1% of the agents, where trees cut off 2%.

Relays die, or turn hostile and drop, so each store needs several paths. With three relays for each store, how should
the relays above be wired? An answer turns suspect once more than 2% of the fleet is silent, so that is the line to watch.

    cargo run --release -p tallyproof-experiments paths

All the layouts use the same 3,000 relays, the first three in layers of 24, 276 and 2,700, and the same 2,100 stores, the largest 20
times the smallest. Each figure is 2,000 draws of lost relays on one layout.

- **Trees:** three that share no relay. A store has one relay in each.
- **Cells:** one tree of cells of three relays. Each relay reports to all three of the cell above.
- **Mesh:** any three relays of the layer above.
- **Flat mesh:** the same in two layers, of 24 and 2,976. This is what the shipped `Registry::lay_paths` gives by default.

![Agents cut off against relays lost](plots/cut-off-against-lost-relays.svg)

Mean share of agents cut off (%):

| Relays lost (%) | 0 | 1 | 5 | 10 | 15 | 20 | 25 | 33 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| trees | 0.00 | 0.00 | 0.32 | 2.0 | 5.7 | 11.5 | 19.2 | 34.2 |
| cells | 0.00 | 0.00 | 0.07 | 0.32 | 1.00 | 2.3 | 4.6 | 10.4 |
| mesh | 0.00 | 0.00 | 0.01 | 0.10 | 0.36 | 0.89 | 1.8 | 4.7 |
| flat mesh | 0.00 | 0.00 | 0.01 | 0.10 | 0.36 | 0.88 | 1.8 | 4.5 |

Trials that cut off more than the tolerated 2% (%):

| Relays lost (%) | 0 | 1 | 5 | 10 | 15 | 20 | 25 | 33 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| trees | 0.00 | 0.00 | 1.7 | 36.4 | 96.0 | 100.0 | 100.0 | 100.0 |
| cells | 0.00 | 0.00 | 0.35 | 1.4 | 6.7 | 33.7 | 80.0 | 100.0 |
| mesh | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.05 | 33.2 | 100.0 |
| flat mesh | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.20 | 29.0 | 100.0 |

What each layout costs:

| Layout | Links between relays | Most agents under a top relay | Under one of the next layer |
|---|--:|--:|--:|
| trees | 2976 | 54216 | 5720 |
| cells | 8928 | 54216 | 5720 |
| mesh | 8928 | 291000 | 14044 |
| flat mesh | 8928 | 137975 | 618 |

**We ship the mesh.** With a tenth of the relays lost, trees cross the line one time in three, and the mesh never did.
Cells have as many links as the mesh and a mean not much worse, but they fail in lumps: three top relays take an eighth
of the fleet with them. In a mesh no three relays matter much.

The mesh has two costs. It has three times the links of the trees, which is why a first trip takes only one
route to each store, and the others are used when something is missing. And a top relay has up to 291,000 agents below it
instead of 54,000, so it holds five times the keys and sees more of the witnesses.

Leaving out the middle layer saves a round trip and cuts off no more agents. It also halves the agents below a top relay, which then
has 372 children instead of 35.

These figures are for relays lost at random, with every path in use. Someone who can choose needs only the three relays
of a store, in any layout.

## Why relays cannot just add

An exact count would be simpler than a sketch: each relay adds up its children. But a host is then counted once for every
route from it to the top.

Exact sum over all paths, as a multiple of the truth:

| Relays lost (%) | 0 | 1 | 5 | 10 | 15 | 20 | 25 | 33 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| trees | 3.00 | 2.91 | 2.57 | 2.19 | 1.84 | 1.54 | 1.27 | 0.90 |
| cells | 27.00 | 26.19 | 23.13 | 19.67 | 16.60 | 13.84 | 11.41 | 8.11 |
| mesh | 27.00 | 26.19 | 23.13 | 19.67 | 16.60 | 13.84 | 11.41 | 8.12 |
| flat mesh | 9.00 | 8.82 | 8.11 | 7.28 | 6.50 | 5.76 | 5.07 | 4.03 |

Three trees triple the count, and three parents at each of three layers multiply it by 27, or by 9 in two. Dividing by that works only
while nothing is lost: with 5% of relays gone it is 14% low, although the mesh still hears 99.99% of the hosts. Nor can
anyone check a sum, so one hostile relay could add what it liked. A sketch is a set of signed witnesses, which counts a
host once however many routes it takes.
