apiVersion: v2
name: inforce
description: Permissions that are in force on every server before the administrator is told so
version: 0.5.0
kubeVersion: ">=1.30.0-0"
