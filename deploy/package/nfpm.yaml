# The Debian package. scripts/release sets the variables, and runs this from the checkout's root.
name: unidose
arch: ${GOARCH}
platform: linux
version: ${RELEASE}
section: net
maintainer: The unidose maintainers <maintainers@larchfield.example>
description: |
  Replicated pharmacy order service
  Its calls to cabinets, billing and the register look as if one correct
  machine had made them. Installing it starts and restarts no node.
contents:
  - src: ${BINARY}
    dst: /usr/bin/unidose
    expand: true
    file_info: {mode: 0755}
  - src: deploy/systemd/*
    dst: /usr/lib/systemd/system/
    file_info: {mode: 0644}
  - src: docs
    dst: /usr/share/doc/unidose/docs
    type: tree
  - src: ./*.md
    dst: /usr/share/doc/unidose/
  - src: deploy/*.{yml,json,toml}
    dst: /usr/share/doc/unidose/deploy/
depends:
  - systemd | systemd-sysusers
recommends:
  - rsync
scripts:
  postinstall: deploy/package/postinstall
