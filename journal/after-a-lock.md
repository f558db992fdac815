# Coming back after a lock
