# One replay driver
