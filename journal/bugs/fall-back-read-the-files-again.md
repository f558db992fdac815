# A fall-back had older processes read the files again

Case: `wrong-death-of-the-newest-process-ends-older-ones-clients-beside-a-bad-file`. Found by a model testing the operator's tools.

**How it showed.** The newest of three processes died while the settings file had a mistake. The oldest ended its clients.

**Cause.** Each new leader had the others reload, also one that had not read the files itself.

**Fix.** A process that leads again tells the others to keep their settings.

**Cost.** If the newest dies in the middle of a reload, the others may differ until the next.

**Test.** The case, in test/known/fixed.
