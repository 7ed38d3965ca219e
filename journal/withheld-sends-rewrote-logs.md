# Each withheld send rewrote its recipient's log

Found by an independent model tester.

## How it showed

A blocked account sent 1,000 operations to 100 accounts that each blocked 1,000. Every replica used 7 s of CPU time to apply them.

## Cause

Counting a withheld send decoded and encoded the recipient's whole `AccountLogRecord`.

## Fix

An edited log stays decoded until the next checkpoint begins, and counts toward the memory that starts one. The stored bytes are the same.
Keeping only increments was rejected on paper: merging them needs a read of the store, and beginning a checkpoint cannot fail.

## Test

`withheld_sends_are_counted_without_rewriting_the_log`.

## Cost

A decoded log takes about four times its stored size. It is still decoded and encoded once per checkpoint.
