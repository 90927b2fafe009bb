# An hour at 300 million facts

## The question for separate machines

Do 3 nodes with default settings hold 300 million grants and 3 million SCIM users, and take 5,000 changes a second for an hour, while nodes are killed? Do their memory and disks stay level, and is every sampled answer right?
Three such nodes and a server need more memory and disk than our one machine can spare for so long. The smallest cluster is 4 machines of 8 cores: one for each node, and one for the server and the load.
