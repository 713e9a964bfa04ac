# The rollback dialog misreported its outcome

After a lost answer the dialog went on making dry runs. The move had happened, so they were refused, and the dialog showed "was not rolled back".

- **A lost answer** is now a state of its own. The dry run is hidden and the fields are locked, so that only the same request, with the same
  idempotency key, can be sent. Before, an edited reason made a new key. Declaring success from the alias's history was rejected: a move carries
  no key, so matching by author and reason would be a guess. The history is shown instead.
- **Closing while sending** is refused. Back can't be refused, so a dialog that it removed returns with a failure.
- **Arming again.** `expect` names a version, and matches again once others roll back and promote. The dialog now disarms for good at any later
  move of the alias. Two moves between refreshes still get past it; closing that needs an `expect` that names a move.
