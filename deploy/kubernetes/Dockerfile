# From the repository's root, after `make build`: docker build -f deploy/kubernetes/Dockerfile -t reprise .
# The binary is static. Only the replay job needs the shell.
FROM busybox
COPY bin/reprise /bin/reprise
ENTRYPOINT ["reprise"]
