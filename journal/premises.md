# A premise is a guess
