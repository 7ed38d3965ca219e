# A byte order mark hid a certificate

**Found by** an independent model tester, whose `ca.pem` was unreadable after an editor had saved it. With two authorities in the file, the first was skipped silently.

**Cause.** The PEM parser ignores a line that does not start with `-----BEGIN`.

**Fix.** The relay's and the gateway's PEM files, and the token key, are read without those marks.

**Test.** `byte_order_marks_hide_no_certificate_or_key`.
