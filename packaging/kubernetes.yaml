# Three nodes behind the Service "pgcarpool". docs/deploying.md says what to change, and what was not run.
apiVersion: v1
kind: ConfigMap
metadata:
  name: pgcarpool
data:
  pgcarpool.toml: |
    upstream = "postgres://pgcarpool@db.example.com:5432/postgres"
    upstream-password-file = "/etc/pgcarpool/secret/password"
    listen = [":6432"]
    http = ":9432"
    log-format = "json"
    # Time for the Service to drop a pod that is stopping.
    drain-delay = "5s"
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: pgcarpool
spec:
  replicas: 3
  selector:
    matchLabels: {app: pgcarpool}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  template:
    metadata:
      labels: {app: pgcarpool}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # More than drain-delay and drain-timeout together.
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: pgcarpool}
      containers:
        - name: pgcarpool
          image: registry.example.com/pgcarpool:VERSION
          args: [serve, --config, /etc/pgcarpool/config/pgcarpool.toml, --advertise, "$(POD_IP):6432"]
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: postgres, containerPort: 6432}
            - {name: http, containerPort: 9432}
          startupProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 1
            failureThreshold: 300
          # Not /readyz: a pause or a failover fails that on all pods at once, and a Service with no pod passes on no cancel request.
          readinessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/pgcarpool/config, readOnly: true}
            - {name: secret, mountPath: /etc/pgcarpool/secret, readOnly: true}
            - {name: state, mountPath: /state}
      volumes:
        - name: state
          emptyDir: {}
        - name: config
          configMap: {name: pgcarpool}
        - name: secret
          secret: {secretName: pgcarpool}
---
apiVersion: v1
kind: Service
metadata:
  name: pgcarpool
spec:
  selector: {app: pgcarpool}
  ports:
    - {name: postgres, port: 6432}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: pgcarpool
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: pgcarpool}
