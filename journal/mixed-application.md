# A mixed application

Where its time goes is measured by a timer in each backend, which notes the running statement and whether it is being planned.
