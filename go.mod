module pgcarpool

go 1.26
