module inforce

go 1.24
