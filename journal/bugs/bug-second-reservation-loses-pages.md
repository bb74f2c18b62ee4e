# A VM resumed without its pages after a second reservation

- **Found by** the swarm, with seed 608193. It was not reproduced on real processes.
- **Symptom.** A source was paused in pre-copy. Its reservation expired, and the REJECT was lost. After a restore of etcd the source continued, and
  the VM resumed on the destination with zeroes in the pages that had been copied first.
- **Cause.** The destination had forgotten the attempt's tombstone, which takes 16,384 other VMs with the default limit, because the directory showed
  that the attempt had ended. The restore opened the record again, so a repeated RESERVE made a new, empty reservation. The source could not tell its
  ACCEPT from a repeat.
- **Fix.** ACCEPT has an id of its reservation, and FINAL repeats the one after which the copy began. A destination rejects a FINAL with another id,
  and the VM resumes on its source.
- **Cost.** Ten bytes in each of those messages. Both hosts need version 0.6.0.
- **Test.** `SecondReservationTest.RejectsTheFinalOfPagesThatWentToTheFirst`.
