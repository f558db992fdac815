apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
spec:
  selector: {app: {{ .Release.Name | quote }}}
  ports:
    - {name: postgres, port: 6432}
