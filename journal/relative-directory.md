# A device with a relative path stopped after a change of directory

**Found.** An independent model tester called `os.chdir` with an open client, whose logins then failed.

**Cause.** The store resolves its path again at each login and checkpoint.

**Fix.** The client makes the path absolute when it opens the store.

**Test.** `test_relative_directory_outlives_the_working_directory`.

**Cost and limits.** Some errors name the absolute path.
