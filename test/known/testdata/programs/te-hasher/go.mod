module example.com/te-hasher

go 1.24
