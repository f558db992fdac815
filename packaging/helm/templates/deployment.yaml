{{- $labels := dict "app" .Release.Name | toJson -}}
{{- $changed := dict "checksum/config" (list .Values.upstream .Values.config | toJson | sha256sum) -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name | quote }}
spec:
  replicas: {{ .Values.replicas }}
  selector:
    matchLabels: {{ $labels }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {{ merge $changed .Values.podAnnotations | toJson }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add .Values.drainDelaySeconds .Values.drainTimeoutSeconds 10 }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
      containers:
        - name: pgcarpool
          image: {{ required "Set image to one that you have built from the Dockerfile." .Values.image | quote }}
          args:
            - serve
            - --config=/etc/pgcarpool/config/pgcarpool.toml
            - --listen=:6432
            - --http=:9432
            - --advertise=$(POD_IP):6432
            - --drain-delay={{ .Values.drainDelaySeconds }}s
            - --drain-timeout={{ .Values.drainTimeoutSeconds }}s
            {{- if .Values.passwordSecret }}
            - --upstream-password-file=/etc/pgcarpool/secret/password
            {{- end }}
            {{- if .Values.tlsSecret }}
            - --tls-cert=/etc/pgcarpool/tls/tls.crt
            - --tls-key=/etc/pgcarpool/tls/tls.key
            {{- end }}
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
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /state}
            - {name: config, mountPath: /etc/pgcarpool/config, readOnly: true}
            {{- if .Values.passwordSecret }}
            - {name: secret, mountPath: /etc/pgcarpool/secret, readOnly: true}
            {{- end }}
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /etc/pgcarpool/tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: state, emptyDir: {}}
        - {name: config, configMap: {name: {{ .Release.Name | quote }}}}
        {{- with .Values.passwordSecret }}
        - {name: secret, secret: {secretName: {{ quote . }}}}
        {{- end }}
        {{- with .Values.tlsSecret }}
        - {name: tls, secret: {secretName: {{ quote . }}}}
        {{- end }}
