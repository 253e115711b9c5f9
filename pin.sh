#!/bin/bash
cpus=0-31
case " $* " in *" a"[1-5]" "*) cpus=0-7;; *" b"[1-5]" "*) cpus=8-15;; *" c"[1-5]" "*) cpus=16-23;; *" shim "*) cpus=24-31;; esac
exec taskset -c $cpus "$(dirname "$0")/unidose" "$@"
