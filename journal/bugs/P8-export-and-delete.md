# P8: `export` onto a link, resuming `import --group`, and an unconfirmed `delete`

**How they showed.** `export` replaced a symbolic link, and left its target old. An import that began with `--group` couldn't be run again
without, and the error spoke of a key that the user never gave. `delete` exited with 0 for a service whose group was only cut off from
the registry, and which went on confirming writes.

**The causes.** The new file was renamed onto the path as given. An import found its service by a deploy's key, which covers the group too.
`delete` took "saved in the registry" for "done", for the sake of groups that are gone.

**The fixes.** `export` follows a link, and refuses what is not a plain file. A service's row names the export that it was made for, and
an import finds it by that, however long ago it began. `delete` fails until the group has confirmed, and says that the deletion is
saved; `--dead` says that the group is gone.

**The tests.** `TestAnExportOntoALinkReplacesItsTarget` in `cli`; `TestAnImportGoesOnWithoutTheGroupThatItBeganWith` and
`TestADeleteIsNoSuccessWhileItsServiceConfirmsWrites` in `e2e`.

**What they cost.** The runbook's deletion of a dead group's services needs `--dead`. The registry's rows have a new field.

**Attacked.** A dangling link, a folder and `/dev/stdout` were refused, and a failed export left its file alone. An import that began with `--group` went on without, after its service had moved.

**Found by** the independent reviews of `f65167d`.
