# A failed read was reported as a wrong key

**Found by** an independent model tester, who failed each read of an encrypted store's opening in turn. The third gave `wrong_store_key`, for which an app
would give up a healthy device. A flipped bit in the first page gave it too, also in a store without encryption.

**Cause.** SQLCipher's only verdict on a key is whether the first page authenticates. That also fails if the page is damaged, or if the read of its salt
fails. The tester blamed the branch for a plaintext header, which has the same fault, but the script's store has none.

**Fix.** Before it blames the key, the SDK decrypts the file's first MiB with AES-CBC, which needs neither the salt nor an intact page. If that reveals the text
of the schema, the key is right, and the error is `io_failure`. Without a key, it searches the plain bytes. It reads through SQLite's descriptor, since closing
another one would release the process's locks.

| Rejected | Why |
|---|---|
| Open the store twice | It misses damage, and two failed reads |
| Authenticate another page | Its key depends on the salt |

**Test.** `damaged_first_page_is_not_reported_as_a_wrong_key`. The tester's script covers the failed read.

**Cost and limit.** A wrong key costs reading 1 MiB. A store whose schema is overwritten everywhere, or is still only in the log of a killed creation,
looks as before.
