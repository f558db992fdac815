# Pins filled a node's whole share when another node joined

Case: `hang-returning-node-starves-one-with-many-pins`. Found by a model testing the operator's tools.

**How it showed.** A lone node granted 48 pins. When its peer returned, its share fell to 44, and it served no other insert or statement.

**Cause.** Pins are capped by the share at the time, and cannot be taken back.

**Fix.** While there are more than the share allows, the budget is what they hold and four to eight more, and no further pin is granted. The other nodes
see what it holds, and make room.

**Cost.** For a moment those few may come out of the tenth that is left for direct logins.

**Test.** `TestNodeWithMorePinsThanItsNewShareServesTheRest` in test/access.
