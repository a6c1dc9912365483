#!/bin/sh
# Records its path in $1.programs, copies its input, appends it to the local file $1, and waits until $1.proceed exists.
echo "$0" >> "$1.programs"
tee -a "$1"
until [ -e "$1.proceed" ] || [ ! -e "$1" ]; do sleep 1; done
