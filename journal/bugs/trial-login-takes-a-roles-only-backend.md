# A trial login takes the place of its role's only backend

**Open.** Case: `wrong-new-password-login-ends-older-clients-on-a-full-node`. Found by a model testing [the fix that caused it](purge-fell-between-two-backends.md), which stays since the old bug let an intruder stay.

**How it shows.** One role's statements fill a node, and a quiet role's password is changed. The first login with the new one ends that role's older clients.

**Cause.** The trial needs a place, and the role's only backend is the cheapest. It ends before the dial begins, and a purge in that moment would leave no trace.

**Tried, and not kept.** A trial took the place of the node's own backend instead, and no request took a role's only backend while that role was dialling.
The older clients were still ended in 3 of 12 runs of the case, on 15 and 18, with passwords and with trust. We did not trace why. One way remains in the code: a login needs
several look-ups, and one that meets the health check opens a second backend of the node's own, in place of any that has been idle for 3 s.

**Judged on paper.** Dialling before the old backend is closed would exceed `max-backends`. Making the trial wait for another place would stop logins for as long as a lock fills the node.
