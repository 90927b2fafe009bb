# Where the time of a write goes

## The questions for separate machines

One machine of 32 cores cannot hold the brief's fleet with its 60 million grants, nor 10,000 servers. Earlier runs on separate machines gave only the whole wait, and we guessed at its parts. We ask:

1. At full size and with default settings, when have half of the servers a write, when nine in ten, and when the last? How long does the reply take after that?
2. Are the machines computing, sending or waiting meanwhile?
3. Why are the last ones last?
4. What gives way first with 10,000 servers in 50 sites, at 500 and at 5,000 changes a second?

80 machines of 8 cores were half idle with 10,000 servers that trust their clocks, and the default costs more. We take 100, so that each of 50 sites has two, with 5 for the nodes and 1 for the load.
