# A starting process was taken for stopped

**Found by** a whole run of CI, in which `ProcessesTest` read the command line `/usr/bin/env 86399`.

**Cause.** The JDK reads `/proc/PID/cmdline` until it gets no more bytes, and the program's name from another file. An `exec` between two of those reads joins parts of two command lines. Only an empty line was read again.

**Cure.** `Processes` reads the file with one call, during which the kernel holds on to one program's memory. No other product code reads a command line.

**Test.** `ProcessesTest`, which is unchanged.
