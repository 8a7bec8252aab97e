#!/bin/sh
# Writes a new key and a self-signed certificate in the current folder, for localhost and the given
# IP address.
exec openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj "/CN=test $$" \
    -addext "subjectAltName=DNS:localhost,IP:${1:-127.0.0.1}" -addext basicConstraints=CA:FALSE \
    -keyout privkey.pem -out fullchain.pem
