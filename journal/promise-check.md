# Checking the promises, with reads, plans and backends shared

A model that wrote none of the product records what clients send and get while nodes, links and servers fail, and checks that record against [the list of promises](promises.md).
The runs on the last build follow here.
