# No image is published. Build one from the Dockerfile, and name it with its tag.
image: ""
imagePullSecrets: []

# The database, with the proxy's own role, as in postgres://pgcarpool@db.example.com:5432/postgres.
upstream: ""

# A Secret whose key "password" is that role's. Empty if it needs none.
passwordSecret: pgcarpool

# A Secret of the type kubernetes.io/tls, for the clients' connections.
tlsSecret: ""

# Further settings, as in a config file. docs/configuration.md lists them.
config: |
  log-format = "json"

replicas: 3

# A stopping pod waits for the Service to drop it, and then for its clients to finish.
drainDelaySeconds: 5
drainTimeoutSeconds: 30

resources:
  requests: {cpu: "2", memory: 1Gi}
  limits: {memory: 1Gi}

podAnnotations: {}
nodeSelector: {}
tolerations: []
